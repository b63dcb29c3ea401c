package io.signalbox.store.protocol;

import io.signalbox.contract.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The mutations of one bundle that belong to one replica set. Its bytes go from the client to that
 * set's nodes and nowhere else, and each of them logs the very frame that it received. Immutable.
 *
 * <pre>
 * section  run*
 * run      transaction, first slot, is wide?, group, length, mutation*
 * </pre>
 *
 * <p>A <i>run</i> is some neighbouring mutations of one group, which leave the group out of their
 * keys. Its transaction and first slot count from the start of the bundle. A <i>wide</i> run clears
 * ranges that span groups, has no group, and is repeated in the section of every set.
 */
public final class Section {
  /** The partition of a wide run. */
  public static final int EVERY_PARTITION = -1;

  /** Most sections have fewer runs than this suggests, so their index need not grow. */
  private static final int SHORT_RUN_BYTES = 64;

  private final ByteBuffer frame;
  private final Message.Hold message;
  private final SectionId id;
  private int count;
  private boolean hasWideRun;
  private int transactions;
  private int[] starts;
  private int[] partitions;
  private long[] groupHashes;

  /** One run, whose mutations are as {@link Codec#putMutation} wrote them. */
  public record Run(int transaction, int firstSlot, Key group, ByteBuffer mutations) {}

  /**
   * Checks every mutation, so that nothing malformed reaches a log. Fails as {@link Codec} does.
   */
  public Section(ByteBuffer frame, Message.Hold message, KeyHasher hasher) {
    this.frame = frame;
    this.message = message;
    this.id = idOf(message);
    this.starts = new int[Math.min(1 << 12, 4 + frame.remaining() / SHORT_RUN_BYTES)];
    this.partitions = new int[starts.length];
    this.groupHashes = new long[starts.length];
    for (ByteBuffer in = message.runs().slice(); in.hasRemaining(); count++) {
      if (count == starts.length) {
        starts = Arrays.copyOf(starts, 2 * count);
        partitions = Arrays.copyOf(partitions, 2 * count);
        groupHashes = Arrays.copyOf(groupHashes, 2 * count);
      }
      starts[count] = in.position();
      indexRun(in, hasher);
    }
  }

  /** Reads a frame that came from a log, or from a peer. */
  public static Section of(ByteBuffer frame, KeyHasher hasher) {
    return new Section(frame, messageOf(frame), hasher);
  }

  public static Message.Hold messageOf(ByteBuffer frame) {
    Message message = Message.CODEC.decode(frame);
    Codec.require(message instanceof Message.Hold, "a section");
    return (Message.Hold) message;
  }

  public static SectionId idOf(Message.Hold message) {
    CRC32C checksum = new CRC32C();
    checksum.update(message.runs().duplicate());
    return new SectionId(
        message.client(), message.sequence(), message.set(), (int) checksum.getValue());
  }

  public SectionId id() {
    return id;
  }

  public Message.Hold message() {
    return message;
  }

  /** Loops share it, so nobody may move its position. */
  public ByteBuffer frame() {
    return frame;
  }

  public int sizeBytes() {
    return frame.remaining();
  }

  public boolean hasWideRun() {
    return hasWideRun;
  }

  /** How many of its bundle's transactions there are, up to the last that it has a run of. */
  public int transactions() {
    return transactions;
  }

  public int runCount() {
    return count;
  }

  public int partition(int run) {
    return partitions[run];
  }

  public long groupHash(int run) {
    return groupHashes[run];
  }

  /** The array in which the runs lie. */
  public byte[] bytes() {
    return message.runs().array();
  }

  /** Where a run begins in {@link #bytes}. */
  public int start(int run) {
    return message.runs().arrayOffset() + message.runs().position() + starts[run];
  }

  public Run run(int run) {
    ByteBuffer in = message.runs().slice().position(starts[run]);
    int transaction = (int) Codec.number(in);
    int firstSlot = (int) Codec.number(in);
    in.get();

    return new Run(transaction, firstSlot, Codec.key(in), Codec.slice(in));
  }

  private void indexRun(ByteBuffer in, KeyHasher hasher) {
    long transaction = Codec.number(in);
    Codec.require(
        Codec.isBelow(transaction, TransactionHeaders.MAX_SLOTS), "a transaction of a bundle");
    Codec.require(
        Codec.isBelow(Codec.number(in), TransactionHeaders.MAX_SLOTS), "a slot of a bundle");
    transactions = (int) transaction + 1;
    boolean isWide = in.get() != 0;
    int groupBytes = Codec.skip(in, Integer.MAX_VALUE);
    int groupStart = in.arrayOffset() + in.position() - groupBytes;
    int mutationBytes = Codec.skip(in, Integer.MAX_VALUE);
    in.limit(in.position()).position(in.position() - mutationBytes);
    do {
      if (isWide) {
        Codec.wideClear(in);
      } else {
        Codec.checkMutation(in, groupBytes);
      }
    } while (in.hasRemaining());
    in.limit(in.capacity());
    if (isWide) {
      hasWideRun = true;
      partitions[count] = EVERY_PARTITION;
      return;
    }
    byte[] bytes = in.array();
    for (int i = 0; i < groupBytes; i++) {
      Codec.require(bytes[groupStart + i] != 0, "the name of a group");
    }
    groupHashes[count] = hasher.hashOfGroup(bytes, groupStart, groupBytes);
    boolean isBroadcast = groupBytes > 0 && bytes[groupStart] == Key.BROADCAST;
    partitions[count] = hasher.partitionOf(groupHashes[count], isBroadcast);
  }
}
