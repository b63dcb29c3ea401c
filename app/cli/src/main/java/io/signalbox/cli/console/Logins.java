package io.signalbox.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.PasswordCheck;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Decides who is asking. Every request carries its own password, by HTTP's Basic scheme, so any
 * server can answer the next request. Any thread may call.
 */
final class Logins {
  /** So many wrong passwords from one address shut it out for the rest of the period. */
  private static final int MAX_FAILURES = 10;

  private static final Duration PERIOD = Duration.ofMinutes(1);

  /** Past this many addresses with failures, all others are shut out too until the period ends. */
  private static final int MAX_ADDRESSES = 10_000;

  private static final Pattern LOCAL_HOST =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private static final List<String> PROXY_HEADERS =
      List.of("Forwarded", "X-Forwarded-For", "X-Real-IP", "Via");

  private static final int MAX_TAB_LENGTH = 64;

  private static final String BASIC = "Basic ";

  /** Somebody who may ask. They have no name unless they have logged in. */
  record Viewer(Optional<String> name, Credentials ids) {}

  /**
   * A page that has logged in, which others' wrong passwords do not shut out. Its random name keeps
   * them from guessing on until they hit its password.
   */
  private record Tab(String name, String offer) {}

  private final Supplier<PasswordCheck> users;
  private final boolean trustsLoopback;
  private final InstantSource clock;
  private final Map<InetAddress, Integer> failures = new HashMap<>();
  private final Set<Tab> tabs = new HashSet<>();
  private Set<Tab> earlierTabs = Set.of();
  private Instant periodEnd = Instant.MIN;

  Logins(Supplier<PasswordCheck> users, boolean trustsLoopback, InstantSource clock) {
    this.users = users;
    this.trustsLoopback = trustsLoopback;
    this.clock = clock;
  }

  /** Throws a {@link Refusal} if the request may not be answered. */
  Viewer identify(InetAddress peer, HttpHeaders headers) {
    if (headers.get("Authorization") instanceof String offer) {
      return logIn(
          peer,
          offer,
          Optional.ofNullable(headers.get("X-Console-Tab"))
              .filter(it -> it.length() <= MAX_TAB_LENGTH)
              .map(it -> new Tab(it, offer)));
    }
    if (trustsLoopback
        && !users.get().secrets().requiresLogin()
        && isFromThisMachine(peer, headers)) {
      return new Viewer(Optional.empty(), PasswordCheck.anonymous(peer.getHostAddress()));
    }
    throw new Refusal(Refusal.UNAUTHORIZED, "log in first");
  }

  /**
   * A loopback address is not enough. It is also that of a proxy on this machine, and that of a
   * browser here which a hostile page has sent to us under the page's own name (DNS rebinding).
   */
  private static boolean isFromThisMachine(InetAddress peer, HttpHeaders headers) {
    return peer.isLoopbackAddress()
        && headers.get("Host") instanceof String host
        && LOCAL_HOST.matcher(host).matches()
        && PROXY_HEADERS.stream().noneMatch(headers::contains);
  }

  private synchronized Viewer logIn(InetAddress peer, String offer, Optional<Tab> tab) {
    if (clock.instant().isAfter(periodEnd)) {
      periodEnd = clock.instant().plus(PERIOD);
      failures.clear();
      earlierTabs = Set.copyOf(tabs);
      tabs.clear();
    }
    boolean isKnown = tab.filter(it -> tabs.contains(it) || earlierTabs.contains(it)).isPresent();
    if (!isKnown
        && (failures.getOrDefault(peer, 0) >= MAX_FAILURES || failures.size() >= MAX_ADDRESSES)) {
      throw new Refusal(Refusal.TOO_MANY, "too many wrong passwords: try again in a minute");
    }
    String[] pair = decode(offer).split(":", 2);
    Optional<Credentials> ids =
        pair.length < 2
            ? Optional.empty()
            : users.get().logIn(peer.getHostAddress(), pair[0], pair[1]);
    if (ids.isEmpty()) {
      failures.merge(peer, 1, Integer::sum);
      throw new Refusal(Refusal.UNAUTHORIZED, "the user or the password is wrong");
    }
    tab.filter(_ -> tabs.size() < MAX_ADDRESSES).ifPresent(tabs::add);
    return new Viewer(Optional.of(pair[0]), ids.get());
  }

  /** Anything that is not of the Basic scheme comes out empty. */
  private static String decode(String offer) {
    try {
      return offer.regionMatches(true, 0, BASIC, 0, BASIC.length())
          ? new String(Base64.getDecoder().decode(offer.substring(BASIC.length())), UTF_8)
          : "";
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
