package io.signalbox.layer.session;

import io.signalbox.layer.data.Change;
import io.signalbox.layer.data.Watch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Turns the changes that a session follows into the events that its client is owed.
 *
 * <p>The store knows only what the session follows. Which of those watches the client holds, and
 * since when, is known here and at the client, and after a reconnect only at the client. A change
 * fires a watch if it came after the read that armed it, so seeing a change twice does no harm.
 */
final class Watches {
  private enum State {
    /** The client does not hold it. */
    IDLE,
    /** The client holds it. */
    ARMED,
    /** Left from an earlier connection, and the client may yet say that it holds it. */
    UNLISTED,
    /** Treated as armed, because the client cannot be waited for. */
    PRESUMED
  }

  private static final class Follow {
    private State state = State.IDLE;
    private long armedAt;
    private long firedAt;
    private boolean usedLately = true;
    private boolean listening;

    boolean isFiredBy(Change change) {
      return (state == State.ARMED || state == State.PRESUMED) && change.zxid() > armedAt;
    }
  }

  private final Map<Watch, Follow> follows = new LinkedHashMap<>();
  private final PriorityQueue<Change> changes = new PriorityQueue<>(1);
  private final SharedLog sharedLog;
  private final SharedLog.Listener listener;

  /** The listener is to pass on what it is offered to {@link #offer}. */
  Watches(SharedLog sharedLog, SharedLog.Listener listener) {
    this.sharedLog = sharedLog;
    this.listener = listener;
  }

  /** How many the client holds. */
  int held() {
    return (int) follows.values().stream().filter(follow -> follow.state != State.IDLE).count();
  }

  /** Stops listening, for good. */
  void close() {
    follows.keySet().forEach(watch -> sharedLog.stopListening(watch, listener));
    follows.clear();
  }

  /**
   * Takes a change from the shared log, unless nobody is waiting for it. That costs a hot watch's
   * idle followers nothing until they arm it again.
   *
   * @param mayBeArming whether a step that is under way may arm the watch at an earlier version
   */
  boolean offer(Watch watch, Change change, boolean mayBeArming) {
    Follow follow = follows.get(watch);
    follow.listening = follow.state != State.IDLE || mayBeArming;
    if (follow.listening) {
      changes.add(change);
    }
    return follow.listening;
  }

  private void listen(Watch watch, Follow follow) {
    if (!follow.listening) {
      follow.listening = true;
      sharedLog.listen(watch, listener);
    }
  }

  /** Takes over what earlier connections followed, of a client that has seen the given zxid. */
  void restore(List<Watch> watches, long lastZxidSeen) {
    for (Watch watch : watches) {
      Follow follow = new Follow();
      follow.state = State.UNLISTED;
      follow.armedAt = lastZxidSeen;
      follows.put(watch, follow);
      listen(watch, follow);
    }
  }

  /**
   * Makes ready to arm the watches. Returns those that are not followed yet, and counts them as
   * followed from now on.
   */
  List<Watch> follow(Collection<Watch> watches, int maxPathChars) {
    List<Watch> added = new ArrayList<>();
    int chars = 0;
    for (Iterator<Watch> each = watches.iterator(); each.hasNext() && chars < maxPathChars; ) {
      Watch watch = each.next();
      if (!follows.containsKey(watch)) {
        follows.put(watch, new Follow());
        added.add(watch);
        chars += watch.path().length();
      }
      listen(watch, follows.get(watch));
    }
    return added;
  }

  /** Returns, and forgets, follows that have been of no use since the previous call. */
  List<Watch> dropUnused() {
    List<Watch> dropped = new ArrayList<>();
    for (var each = follows.entrySet().iterator(); each.hasNext(); ) {
      var entry = each.next();
      Follow follow = entry.getValue();
      if (follow.state != State.ARMED && !follow.usedLately) {
        each.remove();
        sharedLog.stopListening(entry.getKey(), listener);
        dropped.add(entry.getKey());
      }
      follow.usedLately = false;
    }
    return dropped;
  }

  /** The client holds a followed watch, by a reply with this zxid. */
  void arm(Watch watch, long zxid) {
    Follow follow = follows.get(watch);
    follow.state = State.ARMED;
    follow.armedAt = zxid;
  }

  /**
   * The client says that it held a followed watch when it had seen this zxid. Returns false if that
   * is old news: this connection has armed or fired the watch since.
   */
  boolean relist(Watch watch, long zxid) {
    Follow follow = follows.get(watch);
    if (follow.state == State.ARMED || follow.firedAt > zxid) {
      return false;
    }
    arm(watch, zxid);
    return true;
  }

  /** The total length of the paths that the client may yet list. */
  long unlistedPathChars() {
    return follows.entrySet().stream()
        .filter(entry -> entry.getValue().state == State.UNLISTED)
        .mapToLong(entry -> entry.getKey().path().length())
        .sum();
  }

  /** Stops waiting for the client's list, and takes the rest for held or for not held. */
  void endList(boolean presumeHeld) {
    for (Follow follow : follows.values()) {
      if (follow.state == State.UNLISTED) {
        follow.state = presumeHeld ? State.PRESUMED : State.IDLE;
      }
    }
  }

  /** Whether changes may be logged for the session without its hearing of them. */
  boolean ignoresAny() {
    return follows.values().stream().anyMatch(follow -> !follow.listening);
  }

  boolean hasUndelivered() {
    return !changes.isEmpty();
  }

  void add(Change change) {
    changes.add(change);
  }

  /**
   * Gives out the events up to and including a zxid, in commit order. Every change up to there must
   * have been added. It stops early at a change that the client may yet ask for.
   */
  void deliver(long throughZxid, Consumer<Change> events) {
    while (!changes.isEmpty() && changes.peek().zxid() <= throughZxid) {
      Change change = changes.peek();
      boolean fires = false;
      boolean mayYetFire = false;
      for (Watch watch : change.watches()) {
        Follow follow = follows.get(watch);
        fires |= follow != null && follow.isFiredBy(change);
        mayYetFire |= follow != null && follow.state == State.UNLISTED;
      }
      if (fires) {
        change.watches().forEach(watch -> spend(follows.get(watch), change));
        events.accept(change);
      } else if (mayYetFire) {
        return;
      }
      changes.remove();
    }
  }

  /** One event spends every watch that it concerns, at the client and so here. */
  private static void spend(Follow follow, Change change) {
    if (follow != null && change.zxid() > follow.armedAt) {
      follow.state = State.IDLE;
      follow.firedAt = change.zxid();
      follow.usedLately = true;
    }
  }
}
