package io.signalbox.server.flow;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A piece of work's place in a {@link Scheduler}, from when it asks until it is ended. */
public final class Turn {
  static final Comparator<Turn> ORDER =
      (one, other) ->
          one.order == other.order
              ? Long.compare(one.arrival, other.arrival)
              : Long.compare(one.order, other.order);

  static final Comparator<Turn> BY_DEADLINE =
      (one, other) ->
          one.deadlineNanos == other.deadlineNanos
              ? Long.compare(one.arrival, other.arrival)
              : Long.signum(one.deadlineNanos - other.deadlineNanos);

  private final AdmissionWindow room;

  /** Null for a session's batch. */
  private final Scheduler.@Nullable Share share;

  private final long arrival;

  /** Its rank while it waits within its share, and then when it is due in its room. */
  long order;

  private long bytes;

  /** For a session's batch: when its client must be seen to, and its bytes if it is cut short. */
  long deadlineNanos;

  long leastBytes;

  /** Null unless it waits. */
  private @Nullable Consumer<Turn> start;

  private boolean isInShare;
  private boolean isUnderWay;

  Turn(AdmissionWindow room, Scheduler.@Nullable Share share, long bytes, Consumer<Turn> start) {
    this.room = room;
    this.share = share;
    this.arrival = room.nextArrival();
    this.bytes = share == null ? bytes : share.chargeFor(bytes);
    this.start = start;
  }

  public long bytes() {
    return bytes;
  }

  boolean isWanted() {
    return start != null;
  }

  /** Whether its lane has had room for it, so that it has begun or is about to. */
  public boolean isInShare() {
    return isInShare;
  }

  void cutShort() {
    bytes = leastBytes;
  }

  void noteInShare() {
    isInShare = true;
  }

  void begin() {
    Consumer<Turn> starting = requireNonNull(start);
    start = null;
    isUnderWay = true;
    starting.accept(this);
  }

  /**
   * Clients choose how long rows are. So work asks for the most that it may read, and says here
   * what it holds once it has seen them.
   */
  public void resize(long heldBytes) {
    if (isUnderWay && share != null) {
      long freed = bytes - share.chargeFor(heldBytes);
      bytes -= freed;
      room.leave(0, freed);
      share.giveBack(0, freed);
    }
  }

  /** Gives back its room, or gives up waiting. It is harmless to end a turn again. */
  public void end() {
    start = null;
    if (isUnderWay) {
      isUnderWay = false;
      room.leave(1, bytes);
    }
    if (isInShare) {
      isInShare = false;
      requireNonNull(share).giveBack(1, bytes);
    }
  }
}
