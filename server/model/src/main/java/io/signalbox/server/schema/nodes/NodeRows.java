package io.signalbox.server.schema.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Page;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.protocol.Bytes;
import io.signalbox.server.schema.keys.Chunks;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The rows that a client's read scans, and how their bytes go straight into its reply. */
public final class NodeRows {
  /** The built-in store ends a page after so many, and the next would take another trip. */
  private static final int CHUNKS_A_PAGE = 3;

  private NodeRows() {}

  /** A node, perhaps with the chunks of big data. */
  public static Range of(String path, boolean withChunks) {
    return of(Nodes.key(path), withChunks);
  }

  /** The same, given its {@link Nodes#key}. */
  public static Range of(Key node, boolean withChunks) {
    return Keyspace.through(node, withChunks ? Keyspace.CHUNK : Keyspace.CHILDREN_RESERVED);
  }

  /** Whether the first page of a node has all but perhaps some chunks. */
  public static boolean hasStat(Page page) {
    return !page.more()
        || (!page.rows().isEmpty() && Keyspace.item(page.rows().getLast()) == Keyspace.CHUNK);
  }

  public static Range ofChildren(String path) {
    return Range.startingWith(Keyspace.children(path));
  }

  /** The rows of all of a node's children, undecoded. */
  public static RangeRead<List<Row>> children(String path) {
    return new RangeRead<>(ofChildren(path), RangeRead.ALL, rows -> rows);
  }

  /** The chunks of big data of this length, undecoded, in pieces that one trip can all bring. */
  public static List<RangeRead<List<Row>>> chunks(String path, int length) {
    Key prefix = Keyspace.node(path, Keyspace.CHUNK);
    List<RangeRead<List<Row>>> pieces = new ArrayList<>();
    for (int first = 0; first < Chunks.count(length); first += CHUNKS_A_PAGE) {
      int end = Math.min(first + CHUNKS_A_PAGE, Chunks.count(length));
      Range range = new Range(Chunks.key(prefix, first), Chunks.key(prefix, end));
      pieces.add(new RangeRead<>(range, end - first, rows -> rows));
    }
    return pieces;
  }

  /** Copies big data. Chunks past their length were left by a set that raced with a longer one. */
  public static void copyChunks(List<Row> rows, int length, byte[] to, int at) {
    ByteBuffer out = ByteBuffer.wrap(to, at, length);
    for (Row row : rows) {
      if (Keyspace.item(row) == Keyspace.CHUNK && out.hasRemaining()) {
        out.put(row.valueBuffer());
      }
    }
  }

  /** Some names and then those of some children's rows, as a reply lists them, and spare bytes. */
  public static byte[] listing(List<String> names, List<Row> children, int spareBytes) {
    int bytes = Integer.BYTES * (1 + names.size() + children.size()) + spareBytes;
    for (String name : names) {
      bytes += Paths.sizeBytes(name);
    }
    for (int i = 0; i < children.size(); i++) {
      bytes += children.get(i).keyLengthAfterGroup() - Keyspace.ITEM_BYTES;
    }
    byte[] listing = new byte[bytes];
    int at = Bytes.putInt(listing, 0, names.size() + children.size());
    for (String name : names) {
      at =
          Bytes.put(
              listing, Bytes.putInt(listing, at, Paths.sizeBytes(name)), name.getBytes(UTF_8));
    }
    for (int i = 0; i < children.size(); i++) {
      Row child = children.get(i);
      int length = child.keyLengthAfterGroup() - Keyspace.ITEM_BYTES;
      child.copyEndOfKey(length, listing, Bytes.putInt(listing, at, length));
      at += Integer.BYTES + length;
    }
    return listing;
  }
}
