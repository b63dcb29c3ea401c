package io.signalbox.history.load;

import io.signalbox.history.Event;
import io.signalbox.history.PersistentWatch;
import io.signalbox.history.Request;
import io.signalbox.history.Step;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Two clients. One keeps setting a node with a long name. The other watches it, falls three seconds
 * behind on each connection and stays there, while it takes and releases a lock. It is owed every
 * event, an answer to each request, and its session.
 */
final class SlowListener {
  private static final Duration TICK = Duration.ofMillis(20);
  private static final int NAME_CHARACTERS = 3000;

  /** It falls behind by reading in only every other one of these. */
  private static final int SLOW_TICKS = 300;

  /** The writer leaves out its sets while so many ticks' are unanswered. */
  private static final int MAX_UNANSWERED_TICKS = 10;

  private final Loop loop;
  private final Client.Factory factory;
  private final String root;
  private final int setsPerTick;
  private final Party writer;
  private final Party listener;
  private Runnable onFinished;
  private int unfinished = 2;
  private int tags;

  SlowListener(Loop loop, Client.Factory factory, List<Tap> taps, String root, int setsPerTick) {
    this.loop = loop;
    this.factory = factory;
    this.root = root;
    this.setsPerTick = setsPerTick;
    writer = new Party(taps.getFirst(), _ -> {});
    listener = new Party(taps.getLast(), this::listen);
    tick();
  }

  /** What must exist before it starts, parents first. */
  static List<String> fixtures(String root) {
    return List.of(root, nodeBelow(root));
  }

  private static String nodeBelow(String root) {
    return root + "/" + "n".repeat(NAME_CHARACTERS);
  }

  /** Each client has one more write acknowledged, and closes. */
  void finish(Runnable onFinished) {
    this.onFinished = onFinished;
    listener.tap.allow(Integer.MAX_VALUE);
    writer.writeLast();
    listener.writeLast();
  }

  private void tick() {
    if (onFinished != null) {
      return;
    }
    if (writer.caller.isConnected()
        && writer.caller.outstanding() < MAX_UNANSWERED_TICKS * setsPerTick) {
      for (int i = 0; i < setsPerTick; i++) {
        writer.caller.send(set());
      }
    }
    int ticks = listener.hasCaughtUp ? ++listener.ticks : 0;
    if (ticks > SLOW_TICKS || (ticks > 0 && ticks % 2 == 0)) {
      // Its own replies, pongs and events are a few more.
      listener.tap.allow(setsPerTick + (ticks % 10 == 0 ? 1 : 0));
    }
    loop.schedule(TICK, this::tick);
  }

  private void listen(Caller session) {
    session.insist(Step.addWatch(new PersistentWatch(root, true)), _ -> lock(session));
  }

  private void lock(Caller session) {
    if (onFinished == null && session == listener.caller) {
      String tag = "lock" + ++tags;
      String path = root + "/" + tag;
      Runnable lockAgain =
          () -> {
            listener.hasCaughtUp = true;
            loop.schedule(Duration.ofSeconds(1), () -> lock(session));
          };
      session.insist(
          Step.create(path, tag, Step.EPHEMERAL),
          _ -> session.insist(Step.delete(path, Step.ANY_VERSION), _ -> lockAgain.run()));
    }
  }

  private Step set() {
    return Step.setData(nodeBelow(root), "heard" + ++tags, Step.ANY_VERSION);
  }

  /** One client through all its sessions. */
  private final class Party implements Client.Owner {
    private final Tap tap;
    private final Consumer<Caller> begin;
    private Caller caller;
    private int ticks;

    /** Until then it reads at full speed: it is a known issue that calls wait behind a replay. */
    private boolean hasCaughtUp;

    private boolean wasServedLast;

    Party(Tap tap, Consumer<Caller> begin) {
      this.tap = tap;
      this.begin = begin;
      openSession();
    }

    private void openSession() {
      caller = new Caller(factory, tap, this);
      begin.accept(caller);
    }

    void writeLast() {
      caller.insist(
          set(),
          _ -> {
            wasServedLast = true;
            caller.insist(Request.CLOSE, _ -> {});
          });
    }

    @Override
    public void onConnected() {}

    @Override
    public void onDisconnected() {
      hasCaughtUp = false;
      ticks = 0;
    }

    @Override
    public void onEvent(Event event) {}

    @Override
    public void onEnded() {
      if (!wasServedLast) {
        openSession();
        if (onFinished != null) {
          writeLast();
        }
      } else if (--unfinished == 0) {
        onFinished.run();
      }
    }
  }
}
