package io.signalbox.store.protocol;

import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses the large frames between store nodes, since what one pair of machines can carry limits
 * a lane. A packed frame is a tag that no message has, its size unpacked, and an LZ4 block.
 */
public final class Compression {
  private static final byte TAG = -1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** A store that sends less than this at a time has bandwidth to spare. */
  private static final int MIN_BYTES = 8 << 10;

  /** The format can do no better, so a frame that claims more is not given the memory. */
  private static final int MAX_RATIO = 255;

  /** Plain Java: the same bytes on every machine, and no bad input can reach outside an array. */
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private Compression() {}

  /** The frame itself, unless it is large and shrinks. It must be backed by an array. */
  public static ByteBuffer pack(ByteBuffer frame) {
    int size = frame.remaining();
    if (size < MIN_BYTES) {
      return frame;
    }
    byte[] packed = new byte[HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(size)];
    int length =
        HEADER_BYTES
            + LZ4.fastCompressor()
                .compress(frame.array(), offset(frame), size, packed, HEADER_BYTES);
    return length < size ? ByteBuffer.wrap(packed, 0, length).put(0, TAG).putInt(1, size) : frame;
  }

  /** Undoes {@link #pack}. Bad input fails as in {@link Codec}. */
  public static ByteBuffer unpack(ByteBuffer frame) {
    if (!frame.hasRemaining() || frame.get(frame.position()) != TAG) {
      return frame;
    }
    frame.get();
    int size = frame.getInt();
    Codec.require(
        size >= 0 && size <= Math.min(Calls.MAX_FRAME_BYTES, (long) MAX_RATIO * frame.remaining()),
        "a possible size");
    byte[] plain = new byte[size];
    try {
      int length =
          LZ4.safeDecompressor()
              .decompress(frame.array(), offset(frame), frame.remaining(), plain, 0);
      Codec.require(length == size, "the declared size");
      return ByteBuffer.wrap(plain);
    } catch (LZ4Exception broken) {
      throw new IllegalArgumentException("malformed input: expected a packed frame", broken);
    }
  }

  private static int offset(ByteBuffer frame) {
    return frame.arrayOffset() + frame.position();
  }
}
