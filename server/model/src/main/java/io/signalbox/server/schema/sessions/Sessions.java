package io.signalbox.server.schema.sessions;

import static io.signalbox.server.schema.keys.Keyspace.RECEIPT;
import static io.signalbox.server.schema.keys.Keyspace.STATE;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.protocol.Reply;
import io.signalbox.server.schema.keys.Chunks;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import io.signalbox.server.schema.keys.Zlib;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Sessions in the store: each one's state, and the receipts of its last two write batches. */
public final class Sessions {

  /** The epoch, sequence and read version, the first slot, and the number of replies. */
  private static final int RECEIPT_HEADER_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;

  /** A receipt of this size is neither compressed, nor counted as left in the store. */
  private static final int SMALL_RECEIPT_BYTES = 512;

  /** Of the state's flags. Servers of 0.2 also set the next one, which means nothing now. */
  private static final int LIVE = 1;

  /** Only servers of 0.3 set it, and 16. Four bytes that mean nothing now precede the password. */
  private static final int HAS_XID = 4;

  /** New in the format 0.3. The origin follows the feed. */
  private static final int HAS_ORIGIN = 8;

  /** New in the format 0.5. The first epoch follows the origin. */
  private static final int HAS_FIRST_EPOCH = 64;

  private final Versionstamps versionstamps;

  public Sessions(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  /** A receipt that has committed, in the transaction that begins at the versionstamp. */
  public record Versionstamped(long firstVersionstamp, Receipt receipt) {
    public static Versionstamped bare(long firstVersionstamp, long epoch, long sequence) {
      return new Versionstamped(firstVersionstamp, new Receipt(epoch, sequence, 0, 0, List.of()));
    }
  }

  /** A session's state and its receipts, which lie side by side and are read together. */
  public record Entry(SessionState state, List<Versionstamped> receipts) {
    /** The proof that the batch has taken effect, if it has. */
    public Optional<Versionstamped> receiptOf(BatchId batch) {
      return receipts.stream()
          .filter(it -> (it.receipt.sequence() & 1) == batch.parity() && it.receipt.covers(batch))
          .findAny();
    }

    /** Whether the lack of that proves nothing. */
    public boolean mayHaveLostReceiptOf(BatchId batch) {
      return state.epoch() < batch.epoch()
          || receipts.stream()
              .map(Versionstamped::receipt)
              .anyMatch(it -> (it.sequence() & 1) == batch.parity() && it.epoch() > batch.epoch());
    }
  }

  public RangeRead<SessionState> state(long session) {
    return new RangeRead<>(
        Keyspace.through(Keyspace.session(session, STATE), STATE),
        RangeRead.ALL,
        Sessions::decodeState);
  }

  /**
   * The entry without its replies, from two chunks at most. A receipt that lies behind a big one is
   * not reached, and counts as overwritten.
   */
  public RangeRead<Entry> outline(long session) {
    return new RangeRead<>(keys(session), 3, this::decodeOutline);
  }

  public RangeRead<Entry> entry(long session) {
    return new RangeRead<>(keys(session), RangeRead.ALL, this::decodeEntry);
  }

  /** Whoever changes a session's state does this, and so conflicts with all its other writers. */
  public void dependOnEntry(long session, TransactionBuilder into) {
    into.dependOn(keys(session));
  }

  public void write(long session, SessionState state, TransactionBuilder into) {
    into.change(new ItemId.Session(session));
    into.add(new Mutation.Set(Keyspace.session(session, STATE), encode(state)));
  }

  public static byte[] encode(SessionState state) {
    boolean hasOrigin = state.origin() != 0;
    boolean hasFirstEpoch = state.firstEpoch() != 0;
    int flags =
        (state.live() ? LIVE : 0)
            | (hasOrigin ? HAS_ORIGIN : 0)
            | (hasFirstEpoch ? HAS_FIRST_EPOCH : 0);
    ByteBuffer value =
        ByteBuffer.allocate(
            15
                + (hasOrigin ? Integer.BYTES : 0)
                + (hasFirstEpoch ? Long.BYTES : 0)
                + state.password().length);
    value.put((byte) flags).putLong(state.epoch()).putInt(state.timeoutMillis());
    value.putShort((short) state.feed());
    if (hasOrigin) {
      value.putInt(state.origin());
    }
    if (hasFirstEpoch) {
      value.putLong(state.firstEpoch());
    }
    return value.put(state.password()).array();
  }

  /** Makes the transaction fail if the session ends, or moves to another connection. */
  public void dependOnState(long session, TransactionBuilder into) {
    into.dependOn(Keyspace.session(session, STATE));
  }

  /**
   * Keeps the attempts that are under way at a batch from committing, unless one is first. It
   * repeats the receipt before, whose batch has been answered and so needs no replies.
   */
  public void abortAttempts(BatchId batch, TransactionBuilder into) {
    writeReceipt(batch, new Receipt(batch.epoch(), batch.sequence() - 2, 0, 0, List.of()), into);
  }

  /**
   * Writes a batch's receipt. The transaction then conflicts with any change to the session's state
   * and with every other attempt at the batch, but not with the batches just before and after it.
   */
  public void writeReceipt(BatchId batch, Receipt receipt, TransactionBuilder into) {
    writeReceipt(batch, receipt, false, into);
  }

  /** The same, and it may compress many replies, which needs the format of 0.3. */
  public void writeReceipt(
      BatchId batch, Receipt receipt, boolean compress, TransactionBuilder into) {
    ByteBuffer value = ByteBuffer.allocate(sizeBytes(receipt.replies()));
    value.putLong(receipt.epoch()).putLong(receipt.sequence()).putLong(receipt.readVersion());
    value.putInt(receipt.firstSlot()).putInt(receipt.replies().size());
    receipt.replies().forEach(reply -> reply.writeTo(value));
    byte[] bytes = value.array();
    bytes = compress && bytes.length > SMALL_RECEIPT_BYTES ? compressed(bytes) : bytes;
    into.leave(Math.max(0, bytes.length - SMALL_RECEIPT_BYTES));
    Key first = Keyspace.receipt(batch.session(), batch.parity());
    dependOnState(batch.session(), into);
    into.dependOn(first);
    into.add(new Mutation.SetVersionstampedValue(first, 0, Chunks.part(bytes, 0)));
    for (int number = 1; number < Chunks.count(bytes.length); number++) {
      into.add(
          new Mutation.Set(Chunks.key(receiptPrefix(batch), number), Chunks.part(bytes, number)));
    }
  }

  /** A negative number of replies marks the form. It is used only if it is the shorter. */
  private static byte[] compressed(byte[] plain) {
    ByteBuffer value = ByteBuffer.allocate(plain.length).put(plain, 0, RECEIPT_HEADER_BYTES);
    int countAt = RECEIPT_HEADER_BYTES - Integer.BYTES;
    value.putInt(countAt, -value.getInt(countAt));
    ByteBuffer replies = ByteBuffer.wrap(plain).position(RECEIPT_HEADER_BYTES);
    return Zlib.compress(replies, value) ? Arrays.copyOf(value.array(), value.position()) : plain;
  }

  /** Whether a receipt of these replies may take more than one key. */
  public static boolean isBigReceipt(List<Reply> replies) {
    return Chunks.count(sizeBytes(replies)) > 1;
  }

  /**
   * Frees the keys of a big receipt that this batch's is about to replace. That only saves room: a
   * receipt says where it ends.
   */
  public void clearReceipt(BatchId batch, TransactionBuilder into) {
    into.add(new Mutation.ClearRange(Range.startingWith(receiptPrefix(batch))));
  }

  private static Key receiptPrefix(BatchId batch) {
    return Keyspace.session(batch.session(), RECEIPT).append((byte) batch.parity());
  }

  private static int sizeBytes(List<Reply> replies) {
    int bytes = RECEIPT_HEADER_BYTES;
    for (int i = 0; i < replies.size(); i++) {
      bytes += replies.get(i).writtenBytes();
    }
    return bytes;
  }

  public void forget(long session, TransactionBuilder into) {
    into.change(new ItemId.Session(session));
    into.add(new Mutation.ClearRange(keys(session)));
  }

  private static Range keys(long session) {
    return Keyspace.through(Keyspace.session(session, STATE), RECEIPT);
  }

  /** Only a session that has a state has a receipt. */
  private Entry decodeEntry(List<Row> rows) {
    List<Versionstamped> receipts = new ArrayList<>(2);
    int from = 1;
    for (int end = 2; end <= rows.size(); end++) {
      if (end == rows.size() || Chunks.isFirst(rows.get(end).key())) {
        receipts.add(decodeReceipt(rows.subList(from, end)));
        from = end;
      }
    }
    return new Entry(decodeState(rows), receipts);
  }

  private Entry decodeOutline(List<Row> rows) {
    return new Entry(decodeState(rows), rows.stream().skip(1).map(this::decodeHeader).toList());
  }

  private Versionstamped decodeHeader(Row chunk) {
    if (!Chunks.isFirst(chunk.key())) {
      return Versionstamped.bare(0, Long.MAX_VALUE, 1);
    }
    ByteBuffer value = ByteBuffer.wrap(chunk.value());
    return Versionstamped.bare(versionstamps.get(value), value.getLong(), value.getLong());
  }

  private static SessionState decodeState(List<Row> rows) {
    if (rows.isEmpty()) {
      return SessionState.NONE;
    }
    ByteBuffer value = ByteBuffer.wrap(rows.getFirst().value());
    byte flags = value.get();
    long epoch = value.getLong();
    int timeoutMillis = value.getInt();
    int feed = value.getShort();
    int origin = (flags & HAS_ORIGIN) == 0 ? 0 : value.getInt();
    value.position(value.position() + ((flags & HAS_XID) == 0 ? 0 : Integer.BYTES));
    long firstEpoch = (flags & HAS_FIRST_EPOCH) != 0 ? value.getLong() : 0;
    byte[] password = new byte[value.remaining()];
    value.get(password);
    return new SessionState(
        (flags & LIVE) != 0, epoch, timeoutMillis, feed, password, origin, firstEpoch);
  }

  private Versionstamped decodeReceipt(List<Row> chunks) {
    ByteBuffer value = ByteBuffer.wrap(Chunks.join(chunks));
    long firstVersionstamp = versionstamps.get(value);
    return new Versionstamped(
        firstVersionstamp,
        new Receipt(
            value.getLong(), value.getLong(), value.getLong(), value.getInt(), replies(value)));
  }

  private static List<Reply> replies(ByteBuffer value) {
    int count = value.getInt();
    return count < 0
        ? new CompressedReplies(-count, value)
        : Stream.generate(() -> Reply.readFrom(value)).limit(count).toList();
  }
}
