package io.signalbox.history;

import io.signalbox.wire.OpCode;

/** An operation on one path, alone or in a multi. Data is text with one character to a byte. */
public record Step(int op, String path, String data, int version, int flags, boolean watch) {
  public static final int ANY_VERSION = -1;
  public static final int PERSISTENT = 0;
  public static final int EPHEMERAL = 1;
  public static final int SEQUENTIAL = 2;

  public static Step create(String path, String data, int flags) {
    return new Step(OpCode.CREATE, path, data, ANY_VERSION, flags, false);
  }

  public static Step create2(String path, String data, int flags) {
    return new Step(OpCode.CREATE2, path, data, ANY_VERSION, flags, false);
  }

  public static Step delete(String path, int version) {
    return new Step(OpCode.DELETE, path, null, version, 0, false);
  }

  public static Step setData(String path, String data, int version) {
    return new Step(OpCode.SET_DATA, path, data, version, 0, false);
  }

  public static Step check(String path, int version) {
    return new Step(OpCode.CHECK, path, null, version, 0, false);
  }

  /** An exists, getData, getChildren, getChildren2 or sync. */
  public static Step read(int op, String path, boolean watch) {
    return new Step(op, path, null, ANY_VERSION, 0, watch);
  }

  public boolean creates() {
    return op == OpCode.CREATE || op == OpCode.CREATE2;
  }

  public boolean carriesData() {
    return creates() || op == OpCode.SET_DATA;
  }

  public boolean changes() {
    return carriesData() || op == OpCode.DELETE;
  }

  public boolean listsChildren() {
    return op == OpCode.GET_CHILDREN || op == OpCode.GET_CHILDREN2;
  }

  public boolean isEphemeral() {
    return (flags & EPHEMERAL) != 0;
  }

  public boolean isSequential() {
    return (flags & SEQUENTIAL) != 0;
  }

  @Override
  public String toString() {
    String name =
        switch (op) {
          case OpCode.CREATE, OpCode.CREATE2 ->
              "create" + (isEphemeral() ? " -e" : "") + (isSequential() ? " -s" : "");
          case OpCode.DELETE -> "delete";
          case OpCode.SET_DATA -> "setData";
          case OpCode.CHECK -> "check";
          case OpCode.EXISTS -> "exists";
          case OpCode.GET_DATA -> "getData";
          case OpCode.SYNC -> "sync";
          default -> "getChildren";
        };
    return name + (watch ? " -w " : " ") + path + (version == ANY_VERSION ? "" : " v" + version);
  }
}
