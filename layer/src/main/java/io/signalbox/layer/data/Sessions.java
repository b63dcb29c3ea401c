package io.signalbox.layer.data;

import static io.signalbox.layer.data.Keyspace.BELL;
import static io.signalbox.layer.data.Keyspace.EPHEMERAL;
import static io.signalbox.layer.data.Keyspace.LOG;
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

  /** What one scan of a session's keys found. What it did not cover looks absent. */
  public record View(List<Change> log, byte[] bell, SessionState state, Receipt receipt) {}

  /** The state alone. */
  public Part<View> state(long session) {
    return view(Keyspace.through(Keyspace.session(session, STATE), STATE));
  }

  /** The state and the receipt. */
  public Part<View> standing(long session) {
    return view(Keyspace.through(Keyspace.session(session, STATE), RECEIPT));
  }

  /** The log after a zxid, the bell and the state, and perhaps the receipt. */
  public Part<View> news(long session, long afterZxid, boolean withReceipt) {
    Key end = Keyspace.session(session, (char) ((withReceipt ? RECEIPT : STATE) + 1));
    return view(new Range(stamps.after(Keyspace.session(session, LOG), afterZxid), end));
  }

  /**
   * Whoever changes a session's state or receipt does this, and so conflicts with all the others.
   */
  public void takeTurn(long session, Effects into) {
    into.takeTurn(Keyspace.turn(Long.toHexString(session)));
  }

  public void write(long session, SessionState state, Effects into) {
    into.change(new Subject.Session(session));
    ByteBuffer value = ByteBuffer.allocate(13 + Handshake.PASSWORD_BYTES);
    value.put((byte) (state.live() ? 1 : 0)).putLong(state.epoch()).putInt(state.timeoutMillis());
    value.put(state.password());
    into.add(new Mutation.Set(Keyspace.session(session, STATE), value.array()));
  }

  /** Writes the receipt of a job whose requests took the slots from {@code firstSlot} on. */
  public void writeReceipt(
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
  }

  /** Clears the chunks of an earlier receipt that a small one would not overwrite. */
  public void clearBigReceipt(long session, Receipt earlier, Effects into) {
    if (earlier.big()) {
      Key prefix = Keyspace.session(session, RECEIPT);
      into.add(new Mutation.ClearRange(Range.startingWith(prefix)));
    }
  }

  /** Removes all the session's own keys. */
  public void forget(long session, Effects into) {
    into.change(new Subject.Session(session));
    into.add(
        new Mutation.ClearRange(Keyspace.through(Keyspace.session(session, EPHEMERAL), RECEIPT)));
  }

  private Part<View> view(Range range) {
    return new Part<>(range, Part.ALL, this::decode);
  }

  private View decode(List<Row> rows) {
    List<Change> log = new ArrayList<>(0);
    byte[] bell = null;
    SessionState state = SessionState.NONE;
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      switch (Keyspace.item(row.key())) {
        case LOG -> log.add(Logs.decode(row, stamps));
        case BELL -> bell = row.value();
        case STATE -> state = decodeState(ByteBuffer.wrap(row.value()));
        default -> {
          return new View(log, bell, state, decodeReceipt(rows.subList(i, rows.size())));
        }
      }
    }
    return new View(log, bell, state, Receipt.NONE);
  }

  private static SessionState decodeState(ByteBuffer value) {
    byte[] password = new byte[Handshake.PASSWORD_BYTES];
    var state = new SessionState(value.get() == 1, value.getLong(), value.getInt(), password);
    value.get(password);
    return state;
  }

  private Receipt decodeReceipt(List<Row> chunks) {
    ByteBuffer value = ByteBuffer.wrap(Chunks.join(chunks));
    long firstStamp = stamps.get(value);
    long epoch = value.getLong();
    long sequence = value.getLong();
    long readVersion = value.getLong();
    long firstZxid = firstStamp + value.getInt();
    List<Reply> replies = new ArrayList<>();
    for (int left = value.getInt(); left > 0; left--) {
      ErrorCode error = ErrorCode.ofCode(value.getInt());
      byte[] body = new byte[value.getInt()];
      int[] statOffsets = new int[value.getInt()];
      value.get(body);
      for (int i = 0; i < statOffsets.length; i++) {
        statOffsets[i] = value.getInt();
      }
      replies.add(
          new Reply(error, body, statOffsets)
              .mapZxids(zxid -> zxid < 0 ? firstStamp + Stamps.slot(zxid) : zxid));
    }
    return new Receipt(
        epoch, sequence, readVersion, firstStamp, firstZxid, replies, chunks.size() > 1);
  }
}
