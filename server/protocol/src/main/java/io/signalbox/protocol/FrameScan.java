package io.signalbox.protocol;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** Looks into a request without the cost of decoding it. */
public final class FrameScan {
  private FrameScan() {}

  /** It says yes to any write that it cannot follow. The frame is not consumed. */
  public static boolean mayCreateEphemeral(ByteBuffer frame) {
    ByteBuffer in = frame.duplicate();
    try {
      skip(in, Integer.BYTES);
      int opCode = in.getInt();
      return switch (opCode) {
        case OpCode.CREATE, OpCode.CREATE2, OpCode.CREATE_TTL -> stepMayCreate(opCode, in);
        case OpCode.MULTI -> multiMayCreate(in);
        default -> false;
      };
    } catch (BufferUnderflowException malformed) {
      return true;
    }
  }

  private static boolean multiMayCreate(ByteBuffer in) {
    while (true) {
      int opCode = in.getInt();
      if (in.get() != 0) {
        return false;
      }
      skip(in, Integer.BYTES);
      if (stepMayCreate(opCode, in)) {
        return true;
      }
    }
  }

  private static boolean stepMayCreate(int opCode, ByteBuffer in) {
    skipBytes(in);
    switch (opCode) {
      case OpCode.DELETE, OpCode.CHECK -> skip(in, Integer.BYTES);
      case OpCode.SET_DATA -> {
        skipBytes(in);
        skip(in, Integer.BYTES);
      }
      case OpCode.CREATE, OpCode.CREATE2, OpCode.CREATE_CONTAINER, OpCode.CREATE_TTL -> {
        skipBytes(in);
        for (int entries = in.getInt(); entries > 0; entries--) {
          skip(in, Integer.BYTES);
          skipBytes(in);
          skipBytes(in);
        }
        int flags = in.getInt();
        skip(in, opCode == OpCode.CREATE_TTL ? Long.BYTES : 0);
        return Request.Create.isEphemeralFlag(flags);
      }
      default -> {
        return true;
      }
    }
    return false;
  }

  /** A string or a buffer, whose length is -1 if it is null. */
  private static void skipBytes(ByteBuffer in) {
    skip(in, Math.max(0, in.getInt()));
  }

  private static void skip(ByteBuffer in, int bytes) {
    if (bytes > in.remaining()) {
      throw new BufferUnderflowException();
    }
    in.position(in.position() + bytes);
  }
}
