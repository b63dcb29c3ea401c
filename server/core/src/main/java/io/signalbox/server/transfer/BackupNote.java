package io.signalbox.server.transfer;

import java.nio.ByteBuffer;
import java.time.Instant;

/**
 * What a backup says of its own making, from 0.4 on.
 *
 * @param begun by the clock of the machine that took it
 * @param sawServers whether a server ran meanwhile, and so may have served on
 */
public record BackupNote(Instant begun, boolean sawServers) {
  static final int BYTES = Long.BYTES + 1;

  static BackupNote decode(ByteBuffer in) {
    return new BackupNote(Instant.ofEpochMilli(in.getLong()), in.get() != 0);
  }

  ByteBuffer appendTo(ByteBuffer block) {
    ByteBuffer out = ByteBuffer.allocate(block.remaining() + BYTES).put(block);
    return out.putLong(begun.toEpochMilli()).put((byte) (sawServers ? 1 : 0)).flip();
  }
}
