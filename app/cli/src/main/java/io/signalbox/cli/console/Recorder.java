package io.signalbox.cli.console;

import static io.signalbox.server.auth.PasswordCheck.OPERATOR;

import io.signalbox.cli.inspect.HealthJudge;
import io.signalbox.cli.inspect.Questions;
import io.signalbox.cli.inspect.StoreSummary;
import io.signalbox.server.ServerAdmin;
import io.signalbox.server.inspect.Inspector;
import io.signalbox.server.inspect.Overview;
import io.signalbox.server.peers.InspectionFailure;
import io.signalbox.server.report.Past;
import io.signalbox.server.schema.sessions.ServerMember;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's copy of the cluster's {@link Past}. Every ten seconds the server with the lowest
 * id looks at the cluster, and the others copy from it, or look themselves if it does not answer. A
 * new server first copies the longest past that any has, so the day outlasts a rolling restart. Run
 * it about once a second.
 */
final class Recorder implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);

  private static final Duration INTERVAL = Duration.ofSeconds(10);

  /** Servers' wall clocks differ by less than this. */
  private static final Duration MAX_SKEW = Duration.ofMinutes(1);

  private final ServerAdmin server;
  private final Supplier<Questions> questions;
  private final HealthJudge judge;
  private long dueNanos = System.nanoTime() + INTERVAL.toNanos() / 5;
  private volatile boolean isBusy;

  Recorder(ServerAdmin server, Supplier<Questions> questions, HealthJudge judge) {
    this.server = server;
    this.questions = questions;
    this.judge = judge;
    server.setPast(Past.NONE);
  }

  @Override
  public void run() {
    if (!isBusy && System.nanoTime() - dueNanos >= 0 && server.hasTicked()) {
      isBusy = true;
      dueNanos = System.nanoTime() + INTERVAL.toNanos();
      Thread.ofPlatform().name("recorder").daemon().start(this::recordOrSkip);
    }
  }

  private void recordOrSkip() {
    try {
      record();
    } catch (RuntimeException failure) {
      LOG.debug("The console's past gets a gap", failure);
    } finally {
      isBusy = false;
    }
  }

  private void record() {
    long latestMillis = System.currentTimeMillis() + MAX_SKEW.toMillis();
    Past past = server.past().orElseThrow().through(latestMillis);
    List<ServerMember> keeper =
        server.otherServers().stream()
            .filter(it -> it.id() < server.self().id())
            .sorted(Comparator.comparingLong(ServerMember::id))
            .limit(1)
            .toList();
    boolean isNew = past.points().isEmpty();
    List<Past> copies =
        server.askForPast(isNew ? server.otherServers() : keeper, past.endMillis()).join();
    Past copy =
        copies.stream().max(Comparator.comparingInt(it -> it.points().size())).orElse(Past.NONE);
    past = past.followedBy(copy.through(latestMillis));
    server.setPast(past);
    // Two rounds may fall between two of the keeper's, so one answer without news means nothing.
    boolean isKept = System.currentTimeMillis() - past.endMillis() < 2 * INTERVAL.toMillis();
    if (keeper.isEmpty() || copies.isEmpty() || (!isNew && !isKept)) {
      server.setPast(past.followedBy(look(past)));
    }
  }

  private Past look(Past past) {
    Supplier<StoreSummary> asked = questions.get().beginAskingStore();
    Overview overview = questions.get().ask(Inspector::overviewSinceLast);
    StoreSummary store = asked.get();
    long nowMillis = System.currentTimeMillis();
    Chronicle chronicle = new Chronicle(past, nowMillis);
    chronicle.noteServers(overview, past.points().isEmpty() ? 0 : nowMillis - past.endMillis());
    chronicle.noteStore(store);
    chronicle.noteHealth(judge.judge(overview, store));
    try {
      if (overview.tree().isPresent()) {
        chronicle.noteRestrictions(questions.get().ask(it -> it.restrictions(OPERATOR)));
      }
    } catch (InspectionFailure _) {
      // The next look sees any change.
    }
    return chronicle.with(overview);
  }
}
