package io.signalbox.store.replica;

import io.signalbox.store.protocol.Codec;
import java.nio.ByteBuffer;

/** A row to be written. Its value is a head, and then a tail that still lies in its section. */
record NewRow(byte[] key, byte[] head, byte[] section, int tailStart, int tailBytes) {
  NewRow(byte[] key, byte[] value) {
    this(key, value, value, 0, 0);
  }

  /** Takes the input's next value as the tail. */
  static NewRow withTail(byte[] key, byte[] head, ByteBuffer in) {
    int bytes = (int) Codec.number(in);
    int start = in.position();
    in.position(start + bytes);
    return new NewRow(key, head, in.array(), in.arrayOffset() + start, bytes);
  }

  byte[] value() {
    return ByteBuffer.allocate(valueBytes()).put(head).put(section, tailStart, tailBytes).array();
  }

  int valueBytes() {
    return head.length + tailBytes;
  }
}
