package io.signalbox.layer.data;

import static io.signalbox.layer.data.Keyspace.RECEIPT;
import static io.signalbox.layer.data.Keyspace.STATE;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.wire.ErrorCode;
import io.signalbox.wire.Handshake;
import io.signalbox.wire.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Sessions in the store: each one's state, and the receipt of its last job. */
public final class Sessions {
  private final Stamps stamps;

  Sessions(Stamps stamps) {
    this.stamps = stamps;
  }

  /** A session's state and its last receipt, which lie side by side and are read together. */
  public record Entry(SessionState state, Receipt receipt) {}

  public Part<SessionState> state(long session) {
    return new Part<>(
        Keyspace.through(Keyspace.session(session, STATE), STATE), Part.ALL, Sessions::decodeState);
  }

  public Part<Entry> entry(long session) {
    return new Part<>(keys(session), Part.ALL, this::decodeEntry);
  }

  /**
   * Whoever changes a session's state or receipt does this, and so conflicts with all the others.
   */
  public void dependOnEntry(long session, Effects into) {
    into.dependOn(keys(session));
  }

  public void write(long session, SessionState state, Effects into) {
    into.change(new Subject.Session(session));
    ByteBuffer value = ByteBuffer.allocate(15 + Handshake.PASSWORD_BYTES);
    value.put((byte) (state.live() ? 1 : 0)).putLong(state.epoch()).putInt(state.timeoutMillis());
    value.putShort((short) state.feed()).put(state.password());
    into.add(new Mutation.Set(Keyspace.session(session, STATE), value.array()));
  }

  /**
   * Writes the receipt of a job whose requests took the slots from {@code firstSlot} on. The result
   * needs only to be {@linkplain Receipt#committedAt given its stamp}.
   */
  public Receipt writeReceipt(
      JobId job, long readVersion, int firstSlot, List<Reply> replies, Effects into) {
    int size = 32;
    for (Reply reply : replies) {
      size += 12 + Integer.BYTES * reply.statOffsets().length + reply.body().length;
    }
    ByteBuffer value = ByteBuffer.allocate(size);
    value.putLong(job.epoch()).putLong(job.sequence()).putLong(readVersion);
    value.putInt(firstSlot).putInt(replies.size());
    for (Reply reply : replies) {
      value.putInt(reply.error().code());
      value.putInt(reply.body().length).putInt(reply.statOffsets().length).put(reply.body());
      for (int offset : reply.statOffsets()) {
        value.putInt(offset);
      }
    }
    List<Row> chunks = Chunks.split(Keyspace.session(job.session(), RECEIPT), value.array());
    into.add(new Mutation.SetStampedValue(chunks.getFirst().key(), 0, chunks.getFirst().value()));
    for (Row chunk : chunks.subList(1, chunks.size())) {
      into.add(new Mutation.Set(chunk.key(), chunk.value()));
    }
    return new Receipt(
        job.epoch(), job.sequence(), readVersion, 0, firstSlot, replies, chunks.size() > 1);
  }

  /** As {@link #writeReceipt}, for a job's origin: the store is told only that it happened. */
  public Receipt writeBriefReceipt(
      JobId job, long readVersion, int firstSlot, List<Reply> replies, Effects into) {
    byte[] value =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(job.epoch()).putLong(job.sequence()).array();
    into.add(
        new Mutation.SetStampedValue(
            Chunks.key(Keyspace.session(job.session(), RECEIPT), 0), 0, value));
    return new Receipt(job.epoch(), job.sequence(), readVersion, 0, firstSlot, replies, false);
  }

  /** Clears the chunks of an earlier receipt that a small one would not overwrite. */
  public void clearBigReceipt(long session, Receipt earlier, Effects into) {
    if (earlier.big()) {
      Key prefix = Keyspace.session(session, RECEIPT);
      into.add(new Mutation.ClearRange(Range.startingWith(prefix)));
    }
  }

  public void forget(long session, Effects into) {
    into.change(new Subject.Session(session));
    into.add(new Mutation.ClearRange(keys(session)));
  }

  private static Range keys(long session) {
    return Keyspace.through(Keyspace.session(session, STATE), RECEIPT);
  }

  /** Only a session that has a state has a receipt. */
  private Entry decodeEntry(List<Row> rows) {
    return new Entry(
        decodeState(rows),
        rows.size() < 2 ? Receipt.NONE : decodeReceipt(rows.subList(1, rows.size())));
  }

  private static SessionState decodeState(List<Row> rows) {
    if (rows.isEmpty()) {
      return SessionState.NONE;
    }
    ByteBuffer value = ByteBuffer.wrap(rows.getFirst().value());
    byte[] password = new byte[Handshake.PASSWORD_BYTES];
    var state =
        new SessionState(
            value.get() == 1, value.getLong(), value.getInt(), value.getShort(), password);
    value.get(password);
    return state;
  }

  private Receipt decodeReceipt(List<Row> chunks) {
    ByteBuffer value = ByteBuffer.wrap(Chunks.join(chunks));
    long firstStamp = stamps.get(value);
    long epoch = value.getLong();
    long sequence = value.getLong();
    if (!value.hasRemaining()) {
      return new Receipt(epoch, sequence, 0, firstStamp, 0, null, false);
    }
    long readVersion = value.getLong();
    int firstSlot = value.getInt();
    List<Reply> replies = new ArrayList<>();
    for (int left = value.getInt(); left > 0; left--) {
      ErrorCode error = ErrorCode.ofCode(value.getInt());
      byte[] body = new byte[value.getInt()];
      int[] statOffsets = new int[value.getInt()];
      value.get(body);
      for (int i = 0; i < statOffsets.length; i++) {
        statOffsets[i] = value.getInt();
      }
      replies.add(new Reply(error, body, statOffsets));
    }
    return new Receipt(epoch, sequence, readVersion, 0, firstSlot, replies, chunks.size() > 1)
        .committedAt(firstStamp);
  }
}
