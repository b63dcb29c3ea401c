package io.signalbox.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Link;
import java.util.Arrays;

/**
 * Writes requests, byte for byte as ZooKeeper's serializer does, which costs several times as much.
 * They differ only for a path with surrogates, which is illegal. It shares nothing with the
 * server's codec.
 */
final class Requests {
  private static final byte[] NOTHING = {};

  /** One entry, which gives every permission to world:anyone. */
  private static final byte[] OPEN_ACL =
      "\0\0\0\1\0\0\0\37\0\0\0\5world\0\0\0\6anyone".getBytes(UTF_8);

  private byte[] frame = new byte[1024];
  private int size;

  void send(Link link, int xid, Request request) {
    write(xid, request);
    link.sendLent(frame, size, NOTHING);
  }

  byte[] bytesOf(int xid, Request request) {
    write(xid, request);
    return Arrays.copyOf(frame, size);
  }

  private void write(int xid, Request request) {
    size = 0;
    putInt(xid);
    putInt(request.opCode());
    if (request.opCode() == OpCode.MULTI) {
      for (Request step : request.steps()) {
        putStepHeader(step.opCode(), false);
        putBody(step);
      }
      putStepHeader(-1, true);
    } else if (request.opCode() != OpCode.CLOSE_SESSION) {
      putBody(request);
    }
  }

  private void putStepHeader(int opCode, boolean isEnd) {
    putInt(opCode);
    putBoolean(isEnd);
    putInt(-1);
  }

  private void putBody(Request request) {
    putBuffer(request.path().getBytes(UTF_8));
    switch (request.opCode()) {
      case OpCode.CREATE, OpCode.CREATE2 -> {
        putBuffer(request.data());
        put(OPEN_ACL);
        putInt(request.argument());
      }
      case OpCode.SET_DATA -> {
        putBuffer(request.data());
        putInt(request.argument());
      }
      case OpCode.DELETE, OpCode.CHECK, OpCode.ADD_WATCH -> putInt(request.argument());
      case OpCode.EXISTS, OpCode.GET_DATA, OpCode.GET_CHILDREN2 ->
          putBoolean(request.watcher() != null);
      case OpCode.SYNC -> {}
      default -> throw new IllegalArgumentException("no request has type " + request.opCode());
    }
  }

  private void putBuffer(byte[] bytes) {
    putInt(bytes == null ? -1 : bytes.length);
    put(bytes == null ? NOTHING : bytes);
  }

  private void put(byte[] bytes) {
    int at = reserve(bytes.length);
    System.arraycopy(bytes, 0, frame, at, bytes.length);
  }

  private void putInt(int value) {
    int at = reserve(Integer.BYTES);
    BigEndian.putInt(frame, at, value);
  }

  private void putBoolean(boolean value) {
    int at = reserve(1);
    frame[at] = (byte) (value ? 1 : 0);
  }

  private int reserve(int length) {
    int at = size;
    size += length;
    if (size > frame.length) {
      frame = Arrays.copyOf(frame, 2 * size);
    }
    return at;
  }
}
