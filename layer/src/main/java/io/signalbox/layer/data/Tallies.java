package io.signalbox.layer.data;

import static io.signalbox.layer.data.Keyspace.PRESENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;

/**
 * A short memory of which transactions set which nodes' data, and how often.
 *
 * <p>It lets writers of one node ignore each other. Each adds to the node's version atomically, and
 * so does not know the version that it made. Afterwards it counts here the sets that came between
 * its read and its commit. That is settled history, so the count can be taken at any later version.
 */
public final class Tallies {
  /** Enough that a writer seldom reads past another node's tallies; all writers trim them. */
  private static final int STRIPES = 4096;

  private final Stamps stamps;

  Tallies(Stamps stamps) {
    this.stamps = stamps;
  }

  /** Notes this transaction's sets of a node. The ordinal tells its nodes apart. */
  public void add(String path, int sets, int ordinal, Effects into) {
    byte[] name = path.getBytes(UTF_8);
    into.add(
        new Mutation.SetStampedKey(
            stripe(path),
            0,
            ByteBuffer.allocate(Integer.BYTES).putInt(ordinal).array(),
            ByteBuffer.allocate(Integer.BYTES + name.length).putInt(sets).put(name).array()));
  }

  /** Drops old tallies from the node's stripe, and leaves an empty one to show where they ended. */
  public void trim(String path, long throughZxid, Effects into) {
    Key stripe = stripe(path);
    into.add(new Mutation.ClearRange(new Range(stripe, stamps.after(stripe, throughZxid))));
    into.add(new Mutation.Set(stamps.at(stripe, throughZxid), PRESENT));
  }

  /** What {@link #between} needs, for a transaction that read at one version and is in another. */
  public Part<List<Row>> since(String path, long readVersion, long throughVersion) {
    Key stripe = stripe(path);
    return new Part<>(
        new Range(stamps.after(stripe, readVersion), stamps.after(stripe, throughVersion)),
        Part.ALL,
        rows -> rows);
  }

  /**
   * How often others set the node between a transaction's read and its first stamp, given that it
   * set the node too. The result is empty if that has been forgotten.
   */
  public OptionalInt between(String path, List<Row> since, long firstStamp) {
    byte[] name = path.getBytes(UTF_8);
    int sets = 0;
    for (Row row : since) {
      byte[] value = row.value();
      long stamp =
          stamps.get(ByteBuffer.wrap(row.key().bytes()).position(row.key().groupLength() + 2));
      if (value.length == 0 || stamp > firstStamp) {
        break;
      }
      if (stamp == firstStamp) {
        return OptionalInt.of(sets);
      }
      if (Arrays.equals(value, Integer.BYTES, value.length, name, 0, name.length)) {
        sets += ByteBuffer.wrap(value).getInt();
      }
    }
    return OptionalInt.empty();
  }

  private static Key stripe(String path) {
    return Keyspace.tallies(Math.floorMod(path.hashCode() * 0x9e3779b9 >> 8, STRIPES));
  }
}
