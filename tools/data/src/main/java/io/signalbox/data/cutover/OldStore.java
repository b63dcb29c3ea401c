package io.signalbox.data.cutover;

import io.signalbox.data.access.BlockingStore;
import io.signalbox.data.access.Report;
import io.signalbox.data.item.Item;
import io.signalbox.data.snapshot.BackupNote;
import io.signalbox.data.snapshot.Inventory;
import io.signalbox.server.recovery.TransferFailure;
import io.signalbox.server.schema.cluster.Timeline;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The {@link Source} of a planned move: the store from which a backup was taken. */
public final class OldStore implements Source<RuntimeException> {
  private static final String STOPPED = "The old store is stopped";
  private static final long RANDOM_BITS = (1L << 24) - 1;

  /** Odd, so that no two seeds have the same product. */
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private final Optional<BackupNote> note;
  private final Iterable<Item> items;
  private final Function<String, Optional<BlockingStore>> reach;
  private final RandomGenerator random;
  private final Report report;

  /** Compares the store with the backup, unless that had stopped it already. */
  private Runnable comparison = () -> {};

  /**
   * @param reach gives the store that answers at a backup's location
   */
  public OldStore(
      Optional<BackupNote> note,
      Iterable<Item> items,
      Function<String, Optional<BlockingStore>> reach,
      RandomGenerator random,
      Report report) {
    this.note = note;
    this.items = items;
    this.reach = reach;
    this.random = random;
    this.report = report;
  }

  /** Stops it, if the backup has not. Throws if it has served since, or may yet. */
  @Override
  public void fence() {
    if (!(note.flatMap(BackupNote::source).orElse(null) instanceof BackupNote.Source source)) {
      report.warnOf(
          "a backup of an earlier version cannot show that its servers were stopped. If one ran"
              + " during or after it, writes are missing and sequential names will repeat");
      return;
    }
    // Another store may answer there, as on another machine's loopback.
    reach
        .apply(source.location())
        .filter(it -> it.look(Timeline::in).filter(this::isOfTheBackup).isPresent())
        .ifPresentOrElse(old -> stop(old, source), () -> doWithout(source));
  }

  /** If the store has a later write, its stop is taken back. */
  @Override
  public void verify() {
    comparison.run();
  }

  private boolean isOfTheBackup(Timeline timeline) {
    return timeline.lastZxidOf(note.orElseThrow().timeline()).isPresent();
  }

  private void stop(BlockingStore old, BackupNote.Source source) {
    Move.Standing standing = old.look(Move.Standing::in);
    if (!standing.move().equals(OptionalLong.of(source.move()))) {
      long mark = markOf(source);
      boolean isRepeated = standing.move().stream().anyMatch(it -> (it & ~RANDOM_BITS) == mark);
      requireUnused(isRepeated || standing.activity() == source.activity());
      Move move = Move.stop(old, mark | random.nextLong(1, RANDOM_BITS));
      comparison =
          () -> {
            move.during(() -> requireUnused(holdsJustTheItems(old)));
            report.say(STOPPED);
          };
    } else {
      report.say(STOPPED);
    }
  }

  /**
   * The high bits of the ids of this backup's stops. The store has not served since such a stop,
   * though a server that was started on it may have left a sign.
   */
  private long markOf(BackupNote.Source source) {
    long seed = source.activity() ^ note.orElseThrow().begun().toEpochMilli();
    return ((seed * MIXER) >>> 1) & ~RANDOM_BITS;
  }

  /** A server that wakes can commit a write, or admit a session, before it gives any sign. */
  private boolean holdsJustTheItems(BlockingStore store) {
    Inventory then = new Inventory(Long.MAX_VALUE);
    Inventory now = new Inventory(Long.MAX_VALUE);
    Set<Long> sessions = new HashSet<>();
    for (Item item : items) {
      if (item instanceof Item.Node node) {
        then.add(node);
      } else if (item instanceof Item.Session session && session.live()) {
        sessions.add(session.id());
      }
    }
    store.forEachNode(now::add);
    return now.matches(then)
        && sessions.equals(
            store.sessions().stream()
                .filter(Item.Session::live)
                .map(Item.Session::id)
                .collect(Collectors.toSet()));
  }

  private static void requireUnused(boolean isUnused) {
    if (!isUnused) {
      throw new TransferFailure(
          "a server has run on the old store since this backup, so later writes may be missing: stop"
              + " every server and run 'signalbox backup --planned-move', or leave out --planned-move");
    }
  }

  private void doWithout(BackupNote.Source source) {
    String problem =
        "the old store (%s) does not answer, and so cannot be stopped"
            .formatted(source.location().replace("\n", ", "));
    if (source.move() == 0 && source.mayHaveServers()) {
      throw new TransferFailure(
          problem
              + ". One of its servers had not drained, and may only be paused. Run 'signalbox backup"
              + " --planned-move' where that store answers, or leave out --planned-move");
    } else if (source.move() == 0) {
      report.warnOf(problem + ". Its servers had all drained: never start one of them again");
    } else {
      report.warnOf(
          "the old store does not answer. If it has been reopened since this backup, all that it"
              + " has served since is missing");
    }
  }
}
