package io.signalbox.bench.client;

import io.signalbox.protocol.OpCode;
import java.util.List;
import java.util.function.Consumer;

/**
 * One request of ZooKeeper's protocol.
 *
 * @param data null unless it is a create or a setData
 * @param argument the flags of a create, or the version that a node must have
 * @param watcher null unless the request sets a watch
 */
public record Request(
    int opCode,
    String path,
    byte[] data,
    int argument,
    List<Request> steps,
    Consumer<Event> watcher) {
  public static final int ANY_VERSION = -1;

  private static final int RECURSIVE = 1;

  /** The kinds of node, with their numbers on the wire. */
  public enum Mode {
    PERSISTENT(0),
    EPHEMERAL(1),
    PERSISTENT_SEQUENTIAL(2),
    EPHEMERAL_SEQUENTIAL(3);

    private final int flags;

    Mode(int flags) {
      this.flags = flags;
    }
  }

  public static Request create(String path, byte[] data, Mode mode) {
    return of(OpCode.CREATE, path, data, mode.flags);
  }

  /** A create whose reply has the new node's Stat. */
  public static Request create2(String path, byte[] data, Mode mode) {
    return of(OpCode.CREATE2, path, data, mode.flags);
  }

  public static Request delete(String path) {
    return of(OpCode.DELETE, path, null, ANY_VERSION);
  }

  public static Request setData(String path, byte[] data, int version) {
    return of(OpCode.SET_DATA, path, data, version);
  }

  public static Request check(String path, int version) {
    return of(OpCode.CHECK, path, null, version);
  }

  public static Request multi(List<Request> steps) {
    return new Request(OpCode.MULTI, steps.getFirst().path, null, 0, steps, null);
  }

  public static Request exists(String path) {
    return of(OpCode.EXISTS, path, null, 0);
  }

  public static Request getData(String path, Consumer<Event> watcher) {
    return new Request(OpCode.GET_DATA, path, null, 0, List.of(), watcher);
  }

  public static Request getChildren(String path, Consumer<Event> watcher) {
    return new Request(OpCode.GET_CHILDREN2, path, null, 0, List.of(), watcher);
  }

  /**
   * Sets a persistent recursive watch. A session can have one, over nodes that it does not read.
   */
  public static Request listen(String path, Consumer<Event> watcher) {
    return new Request(OpCode.ADD_WATCH, path, null, RECURSIVE, List.of(), watcher);
  }

  public static Request sync(String path) {
    return of(OpCode.SYNC, path, null, 0);
  }

  static Request close() {
    return of(OpCode.CLOSE_SESSION, "", null, 0);
  }

  /** About how long its path and its value are. */
  public int payloadBytes() {
    return path.length() + (data == null ? 0 : data.length);
  }

  public boolean isWrite() {
    return switch (opCode) {
      case OpCode.CREATE, OpCode.CREATE2, OpCode.DELETE, OpCode.SET_DATA, OpCode.MULTI -> true;
      default -> false;
    };
  }

  private static Request of(int opCode, String path, byte[] data, int argument) {
    return new Request(opCode, path, data, argument, List.of(), null);
  }
}
