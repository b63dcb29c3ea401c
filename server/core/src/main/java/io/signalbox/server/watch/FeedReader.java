package io.signalbox.server.watch;

import io.signalbox.server.schema.Change;
import io.signalbox.server.schema.ChangeFeeds;
import io.signalbox.server.schema.ChangeFeeds.Fence;
import io.signalbox.server.schema.Watch;
import io.signalbox.server.schema.WatchTables;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.TailReader;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Hands what the {@linkplain ChangeFeeds feeds} bring to those of one loop's sessions that it
 * concerns. So through the loop's watermark, a session that has heard nothing is still live, still
 * here, and owed no event.
 *
 * <p>It keeps no entries: a session starts to listen before it asks for the version at which it
 * will arm a watch, so all that it missed is older than that.
 */
public final class FeedReader {
  /** A herd is told a millisecond's worth at a time, so that other sessions get their turns. */
  private static final int MAX_TOLD_AT_ONCE = 64;

  /** Until its link has packed it, in a later task, an event takes far more than it counts for. */
  private static final int MAX_EVENTS_AT_ONCE = 16_384;

  private static final Duration SWEEP_PERIOD = Duration.ofMillis(500);

  public interface Listener {
    /** Takes a change to a watch, and tells whether it wants to hear of the next one too. */
    boolean offer(Watch watch, Change change, boolean isShared);

    /**
     * The changes that it took are all that there are, through this version. It tells how many it
     * has sent.
     */
    int offeredThrough(long version);

    /** Its session has ended or moved, or may have: news was trimmed before it had been read. */
    void dismissed();

    /** Looks whether any of its upkeep is due. */
    void sweep();
  }

  private final StoreContext context;
  private final Map<Fence, Listener> sessions = new LinkedHashMap<>();
  private final Map<Watch, Set<Listener>> listeners = new HashMap<>();
  private final SequencedSet<Listener> untold = new LinkedHashSet<>();

  /**
   * How many listeners have yet to send their events before reads at low priority may go on. Later
   * changes do not add to it, or a stream of them could hold those reads for ever.
   */
  private int aheadOfReads;

  private long sharedBytes;

  public FeedReader(StoreContext context) {
    this.context = context;
    context.tail().onUpdate(this::handOut);
    context.loop().execute(this::sweep);
  }

  private void sweep() {
    List.copyOf(sessions.values()).forEach(Listener::sweep);
    context.loop().schedule(SWEEP_PERIOD, this::sweep);
  }

  /** From the watermark on, the listener will be dismissed if this fence comes. */
  public void enrol(Fence fence, Listener listener) {
    sessions.put(fence, listener);
  }

  public void withdraw(Fence fence) {
    sessions.remove(fence);
  }

  /** Whether the listener has taken changes, and is waiting for its turn to give them out. */
  public boolean hasYetToTell(Listener listener) {
    return untold.contains(listener);
  }

  /** About what the store has taken for all that the shared feed has brought this loop. */
  long sharedBytes() {
    return sharedBytes;
  }

  void listen(Watch watch, Listener listener) {
    listeners.computeIfAbsent(watch, _ -> new LinkedHashSet<>(2)).add(listener);
  }

  void stopListening(Watch watch, Listener listener) {
    listeners.computeIfPresent(
        watch, (_, each) -> each.remove(listener) && each.isEmpty() ? null : each);
  }

  /** Dismisses, in a later task, a listener that cannot keep up. */
  void giveUpOn(Listener listener) {
    context.loop().execute(listener::dismissed);
  }

  private void handOut(TailReader.Update update) {
    if (update.missedFeeds()) {
      context.meters().counter("signalbox.feeds.missed").increment(sessions.size());
      List.copyOf(sessions.values()).forEach(Listener::dismissed);
    }
    for (Fence fence : update.fences()) {
      if (sessions.get(fence) instanceof Listener listener) {
        listener.dismissed();
      }
    }
    boolean telling = !untold.isEmpty();
    update.changes().forEach(entry -> offer(entry, false));
    for (ChangeFeeds.Entry entry : update.sharedChanges()) {
      sharedBytes += WatchTables.sharedBytes(entry.change());
      offer(entry, true);
    }
    if (!telling && !untold.isEmpty()) {
      aheadOfReads = untold.size();
      context.loop().execute(this::tellSome);
    }
  }

  private void offer(ChangeFeeds.Entry entry, boolean isShared) {
    listeners.computeIfPresent(
        entry.watch(),
        (watch, each) -> {
          each.removeIf(listener -> !listener.offer(watch, entry.change(), isShared));
          untold.addAll(each);
          return each.isEmpty() ? null : each;
        });
  }

  private void tellSome() {
    int events = 0;
    for (int i = 0; i < MAX_TOLD_AT_ONCE && events < MAX_EVENTS_AT_ONCE && !untold.isEmpty(); i++) {
      aheadOfReads = Math.max(0, aheadOfReads - 1);
      events += untold.removeFirst().offeredThrough(context.tail().watermark());
    }
    context.readRunner().holdLowPriority(aheadOfReads > 0);
    if (!untold.isEmpty()) {
      context.loop().execute(this::tellSome);
    }
  }
}
