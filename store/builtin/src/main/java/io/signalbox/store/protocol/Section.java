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

  private final ByteBuffer frame;
  private final Message.Hold message;
  private final SectionId id;
  private int count;
  private boolean hasWideRun;
  private int[] starts = new int[16];
  private int[] partitions = new int[16];
  private long[] groupHashes = new long[16];

  /** One run, whose mutations are as {@link Codec#putMutation} wrote them. */
  public record Run(int transaction, int firstSlot, GroupName group, ByteBuffer mutations) {}

  /**
   * Checks every mutation, so that nothing malformed reaches a log. Fails as {@link Codec} does.
   */
  public Section(ByteBuffer frame, Message.Hold message, KeyHasher hasher) {
    this.frame = frame;
    this.message = message;
    this.id = idOf(message);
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
    GroupName group = new GroupName(Codec.value(in), groupHashes[run]);
    return new Run(transaction, firstSlot, group, Codec.slice(in));
  }

  private void indexRun(ByteBuffer in, KeyHasher hasher) {
    Codec.require(
        Codec.isBelow(Codec.number(in), TransactionHeaders.MAX_SLOTS), "a transaction of a bundle");
    Codec.require(
        Codec.isBelow(Codec.number(in), TransactionHeaders.MAX_SLOTS), "a slot of a bundle");
    boolean isWide = in.get() != 0;
    ByteBuffer group = Codec.slice(in);
    ByteBuffer mutations = Codec.slice(in);
    Codec.require(mutations.hasRemaining(), "a mutation");
    if (isWide) {
      hasWideRun = true;
      partitions[count] = EVERY_PARTITION;
      while (mutations.hasRemaining()) {
        Codec.wideClear(mutations);
      }
      return;
    }
    for (int i = 0; i < group.limit(); i++) {
      Codec.require(group.get(i) != 0, "the name of a group");
    }
    while (mutations.hasRemaining()) {
      Codec.checkMutation(mutations, group.limit());
    }
    groupHashes[count] = hasher.hashOfGroup(group.array(), group.arrayOffset(), group.limit());
    boolean isBroadcast = group.hasRemaining() && group.get(0) == Key.BROADCAST;
    partitions[count] = hasher.partitionOf(groupHashes[count], isBroadcast);
  }
}
