package io.signalbox.cli.node;

import static java.util.Objects.requireNonNullElse;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.contract.Outcome;
import io.signalbox.server.auth.SaslExchange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.kerberos.KerberosKey;
import javax.security.auth.kerberos.KerberosPrincipal;
import javax.security.auth.kerberos.KeyTab;
import javax.security.sasl.AuthorizeCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts Kerberos logins (SASL GSSAPI) with the JDK's implementation. A ticket is checked against
 * the keytab alone, so the server never talks to the KDC. The keytab's file is looked at for each
 * login, which lets keys be changed without a restart, but may wait for a disk. So logins run on
 * threads of their own, and never on a loop.
 */
final class Kerberos implements Supplier<SaslExchange> {
  private static final Logger LOG = LoggerFactory.getLogger(Kerberos.class);

  private static final int THREADS = 4;

  /** Room for the logins of 30,000 clients that arrive at once, with tickets of the usual 1 kB. */
  private static final int MAX_WAITING_BYTES = 64 << 20;

  private static final int LOGIN_OVERHEAD_BYTES = 1024;

  /** Strangers can cause refusals, and must not be able to fill the log. */
  private static final Duration MIN_WARNING_GAP = Duration.ofSeconds(1);

  private final KerberosPrincipal principal;
  private final KeyTab keytab;
  private final String service;
  private final String realm;
  private final PrincipalNames names;
  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);

  /** By message, so that one kind of warning does not hide another. */
  private final Map<String, AtomicLong> nextWarningNanos = new ConcurrentHashMap<>();

  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("kerberos-", 1).daemon().factory());

  /** With the keys that the keytab last had for the principal. */
  private volatile Subject server = new Subject();

  /** Fails unless the keytab has a key for the server's principal. */
  Kerberos(String principalName, Path keytabFile, PrincipalNames names) {
    try {
      principal = new KerberosPrincipal(principalName);
    } catch (IllegalArgumentException _) {
      throw new CommandFailure(principalName + " is no principal such as zookeeper/HOST@REALM");
    }
    this.keytab = KeyTab.getInstance(principal, keytabFile.toFile());
    if (!readKeys()) {
      throw new CommandFailure("cannot read a key for " + principal + " from " + keytabFile);
    }
    this.service = principal.getName().split("[/@]")[0];
    this.realm = principal.getRealm();
    this.names = names;
    // Each reload of the settings makes another of these.
    threads.allowCoreThreadTimeOut(true);
  }

  @Override
  public SaslExchange get() {
    return new Exchange();
  }

  /**
   * A file with none, as during a renewal, leaves the old in use: clients take a refusal for final.
   */
  private boolean readKeys() {
    List<KerberosKey> keys = List.of(keytab.getKeys(principal));
    if (!keys.isEmpty()) {
      server = new Subject(false, Set.of(principal), Set.of(), Set.copyOf(keys));
    }
    return !keys.isEmpty();
  }

  private void warn(String message, Object detail) {
    long nowNanos = System.nanoTime();
    AtomicLong next = nextWarningNanos.computeIfAbsent(message, _ -> new AtomicLong(nowNanos));
    long dueNanos = next.get();
    if (nowNanos - dueNanos >= 0
        && next.compareAndSet(dueNanos, nowNanos + MIN_WARNING_GAP.toNanos())) {
      LOG.warn("{}: {}", message, detail);
    }
  }

  private final class Exchange implements SaslExchange {
    /** Null before the first token. Threads take turns at it, with the loop's task in between. */
    private @Nullable SaslServer gssapi;

    @Override
    public void answer(byte[] token, Consumer<Outcome> then) {
      int bytes = token.length + LOGIN_OVERHEAD_BYTES;
      if (!room.tryAcquire(bytes)) {
        then.accept(new Overloaded());
        return;
      }
      threads.execute(
          () -> {
            try {
              boolean hasKeys = readKeys();
              Outcome outcome = Subject.callAs(server, () -> evaluate(token));
              if (!hasKeys) {
                warn("The keytab has no key, so the old ones stay in use", principal);
              }
              then.accept(outcome);
            } catch (CompletionException failure) {
              Throwable cause = requireNonNullElse(failure.getCause(), failure);
              warn(
                  "Refused a Kerberos login",
                  requireNonNullElse(cause.getCause(), cause).toString());
              then.accept(new Refused());
            } finally {
              room.release(bytes);
            }
          });
    }

    private Outcome evaluate(byte[] token) throws SaslException {
      if (gssapi == null) {
        // Given a host's name the JDK would look it up. The keytab is bound to one principal
        // anyway.
        gssapi = Sasl.createSaslServer("GSSAPI", service, null, null, this::authorize);
      }
      byte[] next = gssapi.evaluateResponse(token);
      return gssapi.isComplete()
          ? new Proved(next, gssapi.getAuthorizationID())
          : new Challenge(next);
    }

    /** A client may ask to act as another, but gets only the name on its ticket. */
    private void authorize(Callback[] questions) {
      for (Callback question : questions) {
        if (question instanceof AuthorizeCallback asked) {
          asked.setAuthorized(true);
          asked.setAuthorizedID(names.userOf(asked.getAuthenticationID(), realm));
        }
      }
    }
  }
}
