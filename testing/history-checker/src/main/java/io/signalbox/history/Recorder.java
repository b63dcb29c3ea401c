package io.signalbox.history;

import io.signalbox.runtime.Loop;
import java.util.function.Consumer;

/**
 * Versionstamps entries with the time since it was made, and passes them on. It belongs to one
 * loop.
 */
public final class Recorder {
  private final Loop loop;
  private final Consumer<Entry> sink;
  private final long originNanos;
  private long lastNanos;
  private int connections;

  public Recorder(Loop loop, Consumer<Entry> sink) {
    this.loop = loop;
    this.sink = sink;
    originNanos = loop.nowNanos();
  }

  /** Returns the new connection's number. */
  public int opened(int client, ClientKind kind, String server) {
    sink.accept(new Entry.Opened(now(), connections, client, kind, server));
    return connections++;
  }

  public void sent(int connection, byte[] frame) {
    sink.accept(new Entry.Sent(now(), connection, frame));
  }

  public void received(int connection, byte[] frame) {
    sink.accept(new Entry.Received(now(), connection, frame));
  }

  public void lost(int connection, byte[] frame) {
    sink.accept(new Entry.Lost(now(), connection, frame));
  }

  public void closed(int connection, boolean wasDropped) {
    sink.accept(new Entry.Closed(now(), connection, wasDropped));
  }

  /** Call it before the fault. See {@link Entry.FaultBegan}. */
  public void faultBegan(String what, long maxHoldNanos, Reach reach) {
    sink.accept(new Entry.FaultBegan(now(), what, maxHoldNanos, reach));
  }

  /** Call it after the fault has been undone. */
  public void faultEnded(String what) {
    sink.accept(new Entry.FaultEnded(now(), what));
  }

  /** See {@link Entry.Undisturbed}. */
  public void undisturbed() {
    sink.accept(new Entry.Undisturbed(now()));
  }

  /** See {@link Entry.Limited}. */
  public void limited() {
    sink.accept(new Entry.Limited(now()));
  }

  public void calm() {
    sink.accept(new Entry.Calm(now()));
  }

  /** A simulated clock stands still within a task, but the order of entries must show. */
  private long now() {
    lastNanos = Math.max(lastNanos + 1, loop.nowNanos() - originNanos);
    return lastNanos;
  }
}
