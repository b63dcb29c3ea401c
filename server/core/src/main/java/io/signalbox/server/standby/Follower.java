package io.signalbox.server.standby;

import static java.util.Objects.requireNonNull;

import io.signalbox.server.archive.StreamReader;
import io.signalbox.server.schema.ChangeStream.Cursor;
import io.signalbox.server.schema.RuleTable;
import io.signalbox.server.transfer.BlockingStore;
import io.signalbox.server.transfer.Progress;
import io.signalbox.server.transfer.TransferFailure;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves changes from the primary's stream to a {@link Replica}. Four stages overlap, so that each
 * step takes one round trip to the primary: learning a version, fetching the changes through it,
 * working out what they make of the nodes, and committing that. After a {@link TransferFailure} it
 * is of no more use.
 */
final class Follower {
  /** So many of the old owners are asked about in a step, which gets round 60,000 in a minute. */
  private static final int OLD_OWNERS = 256;

  /**
   * The primary at a version that is no older than the time.
   *
   * @param rules empty unless they may differ from those of the last look
   */
  private record Look(long millis, PrimaryState primary, Optional<byte[]> rules) {}

  private final BlockingStore primary;
  private final Replica replica;
  private final InstantSource clock;
  private final StreamReader reader;
  private CompletableFuture<Look> looking;

  /** The changes through the version of {@link #look}. Null unless they have been asked for. */
  private @Nullable CompletableFuture<Optional<StreamReader.Fetched>> fetching;

  private @Nullable CompletableFuture<Owners.Answer> asking;
  private Look look;

  /** Those of that look, unless they have been written. */
  private Optional<byte[]> rules;

  /** As {@link Cursor#bytes}. */
  private long readBytes;

  private boolean hasCaughtUp;

  Follower(BlockingStore primary, Replica replica, InstantSource clock) {
    this.primary = primary;
    this.replica = replica;
    this.clock = clock;
    this.reader = new StreamReader(primary);
    this.looking = beginToLook(primary, clock.millis(), -1);
    this.look = primary.await(looking);
    this.rules = look.rules;
    this.readBytes = look.primary.stream().cursor().map(Cursor::bytes).orElse(0L);
  }

  /** As it was last seen. */
  PrimaryState primary() {
    return look.primary;
  }

  long readBytes() {
    return readBytes;
  }

  /** Whether the last step reached the version that it had aimed for. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** Applies some more. Returns false if the primary no longer has what the replica lacks. */
  boolean step() {
    if (fetching == null && !fetchAfter(replica.state().zxid())) {
      return false;
    }
    Look aim = look;
    Optional<byte[]> itsRules = rules;
    var fetched = primary.await(requireNonNull(fetching)).orElseThrow(Follower::unread);
    boolean goesOn = fetchAfter(fetched.throughZxid());
    StreamReader.Stretch stretch = reader.decode(fetched).orElseThrow(Follower::unread);
    long zxid = stretch.throughZxid();
    hasCaughtUp = zxid == aim.primary.version();
    long millis =
        hasCaughtUp
            ? aim.millis
            : stretch.changes().isEmpty()
                ? replica.state().millis()
                : Math.min(aim.millis, stretch.changes().getLast().millis());
    long appendedBytes = aim.primary.stream().readers().appendedBytes();
    readBytes = hasCaughtUp ? appendedBytes : Math.min(appendedBytes, readBytes + stretch.bytes());
    replica.apply(
        stretch.changes(),
        replica.state().at(zxid, millis).withTimeout(look.primary.longestTimeoutMillis()),
        into -> {
          takeAnswer(zxid);
          if (hasCaughtUp) {
            itsRules.ifPresent(it -> RuleTable.writeRules(it, into));
            rules = look.rules;
          }
        });
    if (asking == null && !replica.owners().timeouts().isEmpty()) {
      asking = askAbout(replica.owners().due(OLD_OWNERS, Replica.PORTION));
    }
    return goesOn;
  }

  /**
   * Applies all that is left of a primary that has been stopped, and learns every owner's timeout.
   */
  void finish(Consumer<Progress> progress) {
    long leftBytes = look.primary.stream().readers().appendedBytes() - readBytes;
    for (long firstBytes = readBytes; !hasCaughtUp; ) {
      progress.accept(
          new Progress("Applying the last changes, in bytes", readBytes - firstBytes, leftBytes));
      if (!step()) {
        throw new TransferFailure("the primary no longer has the changes that this standby lacks");
      }
    }
    for (var asked :
        Replica.portions(List.copyOf(replica.owners().timeouts().keySet())).stream()
            .map(this::askAbout)
            .toList()) {
      replica.owners().take(primary.await(asked));
    }
    replica.flush();
  }

  private boolean fetchAfter(long zxid) {
    fetching = null;
    look = primary.await(looking);
    rules = look.rules.isPresent() ? look.rules : rules;
    looking = beginToLook(primary, clock.millis(), look.primary.lastOrder());
    if (look.primary.stream().hasAllAfter(replica.state().source().stream(), zxid)) {
      fetching = reader.fetch(zxid, look.primary.version());
    }
    return fetching != null;
  }

  private static CompletableFuture<Look> beginToLook(
      BlockingStore primary, long millis, long knownOrder) {
    return primary.beginToLook(
        view -> {
          long misses = view.misses();
          PrimaryState state = PrimaryState.in(view);
          boolean hasNews = view.misses() == misses && state.lastOrder() != knownOrder;
          return new Look(
              millis, state, hasNews ? Optional.of(view.get(RuleTable.rules())) : Optional.empty());
        });
  }

  private CompletableFuture<Owners.Answer> askAbout(List<Long> sessions) {
    return primary.beginToLook(view -> Owners.Answer.about(sessions, view));
  }

  private void takeAnswer(long zxid) {
    if (asking != null && asking.isDone()) {
      Owners.Answer answer = primary.await(asking);
      if (answer.version() <= zxid) {
        replica.owners().take(answer);
        asking = null;
      }
    }
  }

  private static TransferFailure unread() {
    return new TransferFailure("the primary did not give its changes");
  }
}
