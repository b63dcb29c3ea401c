package io.signalbox.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.jute.InputArchive;
import org.apache.jute.Record;

/** ZooKeeper's records to bytes and back. */
public final class Jute {
  private Jute() {}

  /** Reads the buffer without consuming it. No length inside may claim more than it holds. */
  public static InputArchive reader(ByteBuffer bytes) {
    return new Decoder(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }

  public static int intAt(byte[] bytes, int offset) {
    return Decoder.intAt(bytes, offset);
  }

  /** Fills the record from the archive, and returns it. */
  public static <T extends Record> T read(InputArchive in, T record) throws IOException {
    record.deserialize(in, "");
    return record;
  }

  public static byte[] bytes(Record... records) {
    var out = new Encoder();
    write(records, out);
    byte[] bytes = out.beginWriting();
    write(records, out);
    return bytes;
  }

  private static void write(Record[] records, Encoder out) {
    try {
      for (Record record : records) {
        record.serialize(out, "");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory cannot fail", e);
    }
  }
}
