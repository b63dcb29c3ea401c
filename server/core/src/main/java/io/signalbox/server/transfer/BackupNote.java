package io.signalbox.server.transfer;

import io.signalbox.server.schema.Ancestry;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.StoredFormat;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Optional;

/**
 * What a backup says of its own making, from 0.4 on.
 *
 * @param begun by the clock of the machine that took it
 * @param sawServers whether a server ran meanwhile or a standby had taken over, and may serve on
 */
public record BackupNote(Instant begun, boolean sawServers, Ancestry ancestry) {
  static final int BYTES = Long.BYTES + 1 + Ancestry.BYTES;

  private record Seen(long version, Optional<Ancestry> stored) {
    static Seen in(ReadView view) {
      var _ = StoredFormat.check(view);
      return new Seen(view.version(), Ancestry.in(view));
    }

    Ancestry due(Instant now) {
      return stored.orElseGet(() -> Ancestry.first(version, now)).covering(version, now);
    }
  }

  /** The store's ancestry, which it is given now if it has none. */
  public static Ancestry ancestryOf(BlockingStore store, Instant now) {
    store.transact(
        Seen::in,
        (seen, into) -> {
          if (!seen.stored.equals(Optional.of(seen.due(now)))) {
            seen.due(now).write(into);
          }
        });
    return store.look(Seen::in).due(now);
  }

  static BackupNote decode(ByteBuffer in) {
    return new BackupNote(Instant.ofEpochMilli(in.getLong()), in.get() != 0, Ancestry.decode(in));
  }

  ByteBuffer appendTo(ByteBuffer block) {
    ByteBuffer out = ByteBuffer.allocate(block.remaining() + BYTES).put(block);
    out.putLong(begun.toEpochMilli()).put((byte) (sawServers ? 1 : 0));
    return out.put(ancestry.encode()).flip();
  }
}
