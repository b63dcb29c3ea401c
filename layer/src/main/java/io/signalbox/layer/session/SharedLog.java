package io.signalbox.layer.session;

import io.signalbox.contract.Store;
import io.signalbox.layer.access.Access;
import io.signalbox.layer.data.Change;
import io.signalbox.layer.data.Logs;
import io.signalbox.layer.data.Watch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tails, for one loop, the log of changes to crowded watches, and hands each entry to those of the
 * loop's sessions that are listening for it. It keeps no entries: a session starts to listen before
 * it asks for the version at which it will arm a watch, so all that it missed is older than that.
 */
final class SharedLog {
  interface Listener {
    /** Takes a change to a watch, and tells whether it wants to hear of the next one too. */
    boolean offer(Watch watch, Change change);

    /** The changes that it took are all that there are, through this version. */
    void offeredThrough(long version);

    /** Entries were trimmed before this loop had read them. */
    void missed();
  }

  private record Waiter(long version, Runnable then) {}

  private record Seen(long version, Logs.Shared log) {}

  private final Access access;
  private final Map<Watch, Set<Listener>> listeners = new HashMap<>();

  /** Bounded by the sessions: each takes one step at a time. */
  private List<Waiter> waiters = new ArrayList<>();

  /** Every entry through here has been handed out. Negative until the first client comes. */
  private long tail = -1;

  private long wanted;
  private boolean reading;
  private Store.Watch bell;
  private byte[] bellValue;

  SharedLog(Access access) {
    this.access = access;
    // Reading ahead of need saves each step a round trip.
    access
        .reader()
        .onEachVersion(
            version -> {
              if (!listeners.isEmpty()) {
                readThrough(version);
              }
            });
  }

  /** Begins at a fresh version, unless it has begun. What is older is in each watch's history. */
  void begin(long freshVersion) {
    if (tail < 0) {
      tail = freshVersion;
      wanted = freshVersion;
      read();
    }
  }

  /** Every entry through here has been offered. */
  long tail() {
    return tail;
  }

  void listen(Watch watch, Listener listener) {
    listeners.computeIfAbsent(watch, _ -> new LinkedHashSet<>(2)).add(listener);
  }

  void stopListening(Watch watch, Listener listener) {
    listeners.computeIfPresent(
        watch, (_, each) -> each.remove(listener) && each.isEmpty() ? null : each);
  }

  /** Runs the task, perhaps inside this call, once all through the version has been offered. */
  void whenThrough(long version, Runnable then) {
    if (version <= tail) {
      then.run();
    } else {
      waiters.add(new Waiter(version, then));
      readThrough(version);
    }
  }

  private void readThrough(long version) {
    wanted = Math.max(wanted, version);
    if (!reading && wanted > tail) {
      read();
    }
  }

  private void read() {
    reading = true;
    var after = access.tables().logs().shared(tail);
    access
        .reader()
        .read(wanted, () -> true, at -> new Seen(at.version(), at.get(after)), this::handOut);
  }

  private void handOut(Seen seen) {
    Set<Listener> told = new LinkedHashSet<>();
    if (seen.log.trimmedThrough() > tail) {
      listeners.values().forEach(told::addAll);
      told.forEach(Listener::missed);
      access.meters().counter("signalbox.shared.missed").increment(told.size());
    }
    for (Logs.SharedEntry entry : seen.log.entries()) {
      listeners.computeIfPresent(
          entry.watch(),
          (watch, each) -> {
            each.removeIf(listener -> !listener.offer(watch, entry.change()));
            told.addAll(each);
            return each.isEmpty() ? null : each;
          });
    }
    tail = seen.version;
    bellValue = seen.log.bell();
    reading = false;
    List<Waiter> waiting = waiters;
    waiters = new ArrayList<>();
    waiting.forEach(waiter -> whenThrough(waiter.version, waiter.then));
    told.forEach(listener -> listener.offeredThrough(tail));
    readThrough(wanted);
    listenToBell();
  }

  private void listenToBell() {
    if (bell == null && !reading) {
      bell = access.store().watch(Logs.sharedBell(), bellValue, tail, this::rang);
    }
  }

  private void rang(long version) {
    bell = null;
    readThrough(version);
    listenToBell();
  }
}
