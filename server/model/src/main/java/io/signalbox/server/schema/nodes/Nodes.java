package io.signalbox.server.schema.nodes;

import static io.signalbox.server.schema.keys.Keyspace.CHILDREN_CREATED;
import static io.signalbox.server.schema.keys.Keyspace.CHILDREN_DELETED;
import static io.signalbox.server.schema.keys.Keyspace.CHILDREN_RESERVED;
import static io.signalbox.server.schema.keys.Keyspace.CHUNK;
import static io.signalbox.server.schema.keys.Keyspace.CONTENT;
import static io.signalbox.server.schema.keys.Keyspace.EPHEMERAL;
import static io.signalbox.server.schema.keys.Keyspace.IDENTITY;
import static io.signalbox.server.schema.keys.Keyspace.LAST_CHILD_CHANGE;
import static io.signalbox.server.schema.keys.Keyspace.MARK;
import static io.signalbox.server.schema.keys.Keyspace.PRESENT;
import static io.signalbox.server.schema.keys.Keyspace.VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Page;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.protocol.Bytes;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.keys.Chunks;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import io.signalbox.server.schema.nodes.Node.Children;
import io.signalbox.server.schema.nodes.Node.Content;
import io.signalbox.server.schema.nodes.Node.ContentionMark;
import io.signalbox.server.schema.nodes.Node.Identity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The tree in the store: nodes, each one's list of children, and each session's ephemerals. */
public final class Nodes {
  /** What a node takes in a store besides its path, its ACL and its data. */
  public static final int OVERHEAD_BYTES = 200;

  /** Data up to this size comes with the Stat. More would slow every look at a big node. */
  public static final int MAX_INLINE_BYTES = 16 * 1024;

  /** The event of such a node's delete adds under 4% to what it and its watch took. */
  private static final int MAX_PATH_BYTES_WITHOUT_DEPOSIT = 48;

  /** What follows the zxid and precedes the ACL, and likewise the data. */
  private static final int IDENTITY_BYTES = 3 * Long.BYTES + Integer.BYTES;

  private static final int CONTENT_BYTES = Long.BYTES + Integer.BYTES;

  /** How much of each row after a node's first is needed by whoever does not want its data. */
  public static final int BYTES_WITHOUT_DATA = Limits.MAX_VERSIONSTAMP_BYTES + CONTENT_BYTES;

  /**
   * Its data are the addresses of this cluster's servers. No copy of the tree has them, or it would
   * send its clients to the original.
   */
  public static final String CONFIG = "/zookeeper/config";

  private static final int READ_PERMISSION = 1;

  /** The nodes that an empty store already has, and their children. Nobody can delete them. */
  private static final Map<String, List<String>> BUILT_IN =
      Map.ofEntries(
          Map.entry(Paths.ROOT, List.of("zookeeper")),
          Map.entry("/zookeeper", List.of("config", "quota")),
          Map.entry("/zookeeper/quota", List.of()),
          Map.entry(CONFIG, List.of()));

  /** How much of a node a decision rests on. */
  public enum Aspect {
    /** That a stored node is still there, and so its owner and its lifespan, but not its ACL. */
    EXISTENCE,
    /** Whether it exists, its owner and its ACL. */
    IDENTITY,
    /** Its data and their version. */
    CONTENT,
    /** How many children it has ever had. */
    SEQUENCE,
    /** How many children it has ever had, less those that are reserved. */
    COMMON_SEQUENCE,
    /** Which children it has. */
    CHILDREN,
    /** Anything at all, the list of its children included. */
    EVERYTHING;

    private static final List<Aspect> ALL = List.of(values());

    /** Stands for it in a set of aspects. */
    @SuppressWarnings("EnumOrdinal") // No such set is stored.
    public int bit() {
      return 1 << ordinal();
    }
  }

  private final Versionstamps versionstamps;
  private final ReapCandidates candidates;
  private final Quotas quotas;

  public Nodes(Versionstamps versionstamps, ReapCandidates candidates, Quotas quotas) {
    this.quotas = quotas;
    this.versionstamps = versionstamps;
    this.candidates = candidates;
  }

  public static boolean isBuiltIn(String path) {
    return path.length() <= CONFIG.length() && BUILT_IN.containsKey(path);
  }

  public static List<String> builtInPaths() {
    return BUILT_IN.keySet().stream().sorted().toList();
  }

  /** What an empty store has at the path. */
  public static Node blank(String path) {
    return isBuiltIn(path) ? builtIn(path) : Node.NONE;
  }

  /** Whether data of this length lie in chunks. */
  public static boolean isBig(int length) {
    return length > MAX_INLINE_BYTES;
  }

  public RangeRead<Node> node(String path) {
    return new RangeRead<>(NodeRows.of(path, false), RangeRead.ALL, rows -> decode(path, rows));
  }

  /**
   * The data of a node whose content is not {@linkplain Content#isAtHand at hand}. Its length says
   * how many chunks count: a set that raced with a longer one may have left more behind.
   */
  public RangeRead<byte[]> bigData(String path, Content content) {
    return new RangeRead<>(chunks(path), Chunks.count(content.length()), Chunks::join);
  }

  /** Absent unless the node is stored. It reads none of its data. */
  public RangeRead<Optional<Long>> czxid(String path) {
    return new RangeRead<>(
        owner(path).range(),
        1,
        rows -> rows.stream().findAny().map(it -> decodeIdentity(it).czxid()));
  }

  /** The session that owns a node, or zero. It reads none of its data. */
  public RangeRead<Long> owner(String path) {
    return new RangeRead<>(
        Keyspace.through(Keyspace.node(path, IDENTITY), IDENTITY),
        1,
        rows -> rows.isEmpty() ? 0 : decodeIdentity(rows.getFirst()).owner());
  }

  public RangeRead<List<String>> childNames(String path) {
    return childNames(path, "", RangeRead.ALL, builtInChildren(path));
  }

  public static List<String> builtInChildren(String path) {
    return isBuiltIn(path) ? requireNonNull(BUILT_IN.get(path)) : List.of();
  }

  /** The first children after the given name, which may be empty, less those that are built in. */
  public RangeRead<List<String>> createdChildNames(String path, String after, int limit) {
    return childNames(path, after, limit, List.of());
  }

  private RangeRead<List<String>> childNames(
      String path, String after, int limit, List<String> more) {
    Key prefix = Keyspace.children(path);
    return new RangeRead<>(
        Range.startingWith(prefix).after(prefix.append(after.getBytes(UTF_8))),
        limit,
        rows -> {
          List<String> names = new ArrayList<>(more);
          rows.forEach(row -> names.add(Keyspace.textAfter(prefix.length(), row.key())));
          return names;
        });
  }

  /** The names of the first children in one of the {@link #numbered} ranges. */
  public RangeRead<List<String>> namesIn(Range numbered, int limit) {
    return new RangeRead<>(numbered, limit, rows -> names(rows, 0));
  }

  /**
   * The entries in their parent's list of a valid path that has a suffix, and of all that have the
   * same prefix and a higher one.
   */
  public static Range numbered(String first) {
    Key begin = Keyspace.child(first);
    byte[] end = begin.bytes().clone();
    Arrays.fill(end, end.length - Paths.SUFFIX_DIGITS, end.length, (byte) '9');
    end[end.length - 1]++;
    return new Range(begin, new Key(end));
  }

  /** What follows the item in each row's key, but for so many bytes at its end. */
  public static List<String> names(List<Row> rows, int tailBytes) {
    List<String> names = rows.isEmpty() ? List.of() : new ArrayList<>(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      Key key = rows.get(i).key();
      int known = key.groupLength() + 2;
      names.add(new String(key.bytes(), known, key.length() - known - tailBytes, UTF_8));
    }
    return names;
  }

  /** The paths of a session's first ephemerals after the given one, which may be empty. */
  public RangeRead<List<String>> ephemerals(long session, String after, int limit) {
    Key prefix = Keyspace.ownedBySession(session, EPHEMERAL);
    return new RangeRead<>(
        Range.startingWith(prefix).after(Keyspace.ephemeral(session, after)),
        limit,
        rows -> rows.stream().map(row -> Keyspace.textAfter(prefix.length(), row.key())).toList());
  }

  /** Adds to {@code into} what a transaction must conflict on if it used that much of a node. */
  public void dependOn(Key node, Aspect aspect, TransactionBuilder into) {
    switch (aspect) {
      case EXISTENCE -> into.dependOn(node.withLastByte(Keyspace.EXISTENCE));
      case IDENTITY -> into.dependOn(node);
      case CONTENT -> into.dependOn(node.withLastByte(CONTENT));
      case COMMON_SEQUENCE -> into.dependOn(node.withLastByte(CHILDREN_CREATED));
      case SEQUENCE -> {
        into.dependOn(node.withLastByte(CHILDREN_CREATED));
        into.dependOn(node.withLastByte(CHILDREN_RESERVED));
      }
      case CHILDREN -> into.dependOn(node.withLastByte(LAST_CHILD_CHANGE));
      case EVERYTHING -> {
        // Each counter changes with one of these. A range would conflict with its subscribers too.
        into.dependOn(node);
        into.dependOn(node.withLastByte(CONTENT));
        into.dependOn(node.withLastByte(LAST_CHILD_CHANGE));
      }
    }
  }

  /** The same for a set of {@linkplain Aspect#bit aspects}. */
  public void dependOn(Key node, int aspects, TransactionBuilder into) {
    int left = (aspects & Aspect.EVERYTHING.bit()) == 0 ? aspects : Aspect.EVERYTHING.bit();
    for (; left != 0; left &= left - 1) {
      dependOn(node, Aspect.ALL.get(Integer.numberOfTrailingZeros(left)), into);
    }
  }

  /** On {@link Aspect#EVERYTHING} and on all who are listed with the node, as one range. */
  public void dependOnGroup(Key node, TransactionBuilder into) {
    into.dependOn(Keyspace.through(node, Keyspace.CHILD_SUBSCRIBERS));
  }

  /** A node's first key, which stands for it. The others differ from it in their last byte. */
  public static Key key(String path) {
    return Keyspace.node(path, IDENTITY);
  }

  /** The key that counts how often a node was set, which is its version. */
  public static Key versionKey(String path) {
    return Keyspace.node(path, VERSION);
  }

  /**
   * As {@link #write}, for a stored node whose data a client has set. The transaction's outcome
   * says how often others set it meanwhile, even if this transaction goes on to delete it.
   */
  public void writeCountingSets(
      String path, Key key, Node before, Node after, TransactionBuilder into) {
    Content old = before.content();
    int version = before.isSameNodeAs(after) ? after.content().version() : old.version();
    into.add(new Mutation.Count(key.withLastByte(VERSION), version - old.version()));
    write(path, key, before, after, version, into);
  }

  /** Adds to {@code into} the mutations that turn one state of a path into another. */
  public void write(String path, Node before, Node after, TransactionBuilder into) {
    write(path, key(path), before, after, into);
  }

  /** The same, given the path's {@link #key}. */
  public void write(String path, Key key, Node before, Node after, TransactionBuilder into) {
    write(path, key, before, after, before.exists() ? before.content().version() : 0, into);
  }

  /** The stored node's counter of sets has been brought to {@code version} already. */
  private void write(
      String path, Key key, Node before, Node after, int version, TransactionBuilder into) {
    into.change(path);
    boolean sameNode = before.isSameNodeAs(after);
    if (before.exists() && !sameNode) {
      into.add(new Mutation.ClearRange(Keyspace.through(key, CHUNK)));
      into.add(new Mutation.Clear(Keyspace.childOf(key)));
      if (before.identity().owner() != 0) {
        into.add(new Mutation.Clear(Keyspace.ephemeralOf(before.identity().owner(), key)));
      }
    }
    if (after.exists()) {
      if (!sameNode) {
        into.add(new Mutation.Set(Keyspace.childOf(key), PRESENT));
        if (after.identity().owner() != 0) {
          into.add(new Mutation.Set(Keyspace.ephemeralOf(after.identity().owner(), key), PRESENT));
        }
      }
      update(key, sameNode ? before : Node.NONE, after, sameNode ? version : 0, into);
      candidates.noteChange(path, sameNode ? before : Node.NONE, after, into);
    }
    if (after.outgrows(before)) {
      into.grow();
    }
    into.free(freedBytes(path, key, before, after));
    NodeCounts.note(path, before, after, into);
    quotas.noteChange(path, before, after, into);
  }

  /** About how much more a store holds with the one node at the path than with the other. */
  public static long growthBytes(String path, Node before, Node after) {
    return before.exists() && after.sharesIdentityWith(before)
        ? (long) after.content().length() - before.content().length()
        : sizeBytes(path, after) - sizeBytes(path, before);
  }

  private static long sizeBytes(String path, Node node) {
    return node.exists()
        ? (long) OVERHEAD_BYTES
            + path.length()
            + depositBytes(path.length(), node)
            + node.identity().acl().length
            + node.content().length()
        : 0;
  }

  /**
   * It must not be rated high, or deletes could exhaust a store. That keeps a group's name once, so
   * a node has one copy of its path, its name in the parent's list, and a path in its owner's.
   * While subscribers keep the first, it frees its deposit instead.
   */
  private static long freedBytes(String path, Key key, Node before, Node after) {
    if (!before.exists()) {
      return 0;
    }
    int dataBytes = Math.max(0, before.content().length());
    if (after.exists()) {
      return Math.max(0, dataBytes - Math.max(0, after.content().length()));
    }
    long copies = before.identity().owner() == 0 ? 1 : 2;
    return OVERHEAD_BYTES
        + copies * Keyspace.pathBytes(key)
        + Paths.sizeBytes(Paths.name(path))
        + before.identity().acl().length
        + dataBytes;
  }

  /**
   * The room that a node sets aside for the event of its delete, so that no store need refuse that.
   * Subscribers keep its group, so the event's path and the group of a lent ACL need other room. An
   * ephemeral has a second copy of its path, and lends nothing
   * (journal/bugs/capacity/bug-a-full-store-refused-deletes.md).
   */
  private static int depositBytes(int pathBytes, Node node) {
    if (node.identity().owner() != 0) {
      return 0;
    }
    return (pathBytes > MAX_PATH_BYTES_WITHOUT_DEPOSIT ? pathBytes : 0)
        + (node.identity().acl().length > LongAcls.MAX_UNLENT_BYTES ? OVERHEAD_BYTES : 0);
  }

  private void update(Key key, Node before, Node after, int version, TransactionBuilder into) {
    if (!after.sharesIdentityWith(before)) {
      Identity identity = after.identity();
      byte[] value = new byte[IDENTITY_BYTES + identity.acl().length];
      int at = Bytes.putLong(value, 0, identity.ctime());
      at = Bytes.putLong(value, at, identity.owner());
      at = Bytes.putLong(value, at, identity.lifespan().code());
      at = Bytes.putInt(value, at, identity.aversion());
      Bytes.put(value, at, identity.acl());
      into.add(versionstamps.set(key, identity.czxid(), value));
      int deposit = depositBytes(Keyspace.pathBytes(key), after);
      if (deposit > 0) {
        into.addIfRoom(new Mutation.Set(key.withLastByte(Keyspace.DEPOSIT), new byte[deposit]));
      }
    }
    if (!after.sharesContentWith(before)) {
      if (before.exists()) {
        clearSpareChunks(key, before.content(), after.content(), into);
      }
      writeContent(key, after.content(), into);
      add(key, VERSION, after.content().version() - version, into);
    }
    if (after.children() != before.children()) {
      Children old = before.children();
      add(key, CHILDREN_CREATED, after.children().common() - old.common(), into);
      add(key, CHILDREN_RESERVED, after.children().reserved() - old.reserved(), into);
      add(key, CHILDREN_DELETED, after.children().deleted() - old.deleted(), into);

      into.add(versionstamps.set(key.withLastByte(LAST_CHILD_CHANGE), after.pzxid(), PRESENT));
    }
    if (after.mark() != before.mark()) {
      ContentionMark mark = requireNonNull(after.mark());
      byte[] flags = {(byte) (mark.colocated() ? 1 : 0), (byte) (mark.whole() ? 1 : 0)};
      into.add(versionstamps.set(key.withLastByte(MARK), mark.versionstamp(), flags));
    }
  }

  private static void add(Key key, char counter, long amount, TransactionBuilder into) {
    if (amount != 0) {
      into.add(new Mutation.Add(key.withLastByte(counter), amount));
    }
  }

  /**
   * One by one, since a cleared range may abort all who depend on anything about the node. Another
   * set may have come since the read, so this may miss some. They go with the node.
   */
  private static void clearSpareChunks(
      Key key, Content before, Content after, TransactionBuilder into) {
    for (int number = chunkCount(after); number < chunkCount(before); number++) {
      into.add(new Mutation.Clear(Chunks.key(key.withLastByte(CHUNK), number)));
    }
  }

  private static int chunkCount(Content content) {
    return isBig(content.length()) ? Chunks.count(content.length()) : 0;
  }

  private void writeContent(Key key, Content content, TransactionBuilder into) {
    Invariant.check(content.isAtHand(), "only data that are at hand are written");
    boolean big = isBig(content.length());
    byte[] value = new byte[CONTENT_BYTES + (big ? 0 : Math.max(0, content.length()))];
    Bytes.putInt(value, Bytes.putLong(value, 0, content.mtime()), content.length());
    if (!big) {
      content.copyData(value, CONTENT_BYTES);
    }
    into.add(versionstamps.set(key.withLastByte(CONTENT), content.mzxid(), value));
    for (int number = 0; number < chunkCount(content); number++) {
      byte[] chunk = Chunks.part(requireNonNull(content.data()), number);
      into.add(new Mutation.Set(Chunks.key(key.withLastByte(CHUNK), number), chunk));
    }
  }

  private static Range chunks(String path) {
    return Range.startingWith(Keyspace.node(path, CHUNK));
  }

  /** The node whose group begins with these rows. Its data stay in their row. */
  public Node decode(String path, List<Row> rows) {
    Node blank = blank(path);
    Identity identity = blank.exists() ? blank.identity() : null;
    byte[] content = null;
    int contentAt = 0;
    int contentEnd = 0;
    int version = 0;
    long created = 0;
    long reserved = 0;
    long deleted = 0;
    long pzxid = 0;
    ContentionMark mark = null;
    for (int i = 0; i < rows.size(); i++) {
      // No row is kept or passed on, so the compiler need make none.
      Row row = rows.get(i);
      byte[] bytes = row.array();
      int at = row.valueOffset();
      int end = at + row.valueLength();
      switch (Keyspace.item(row)) {
        case IDENTITY -> identity = decodeIdentity(bytes, at, end);
        case CONTENT -> {
          content = bytes;
          contentAt = at;
          contentEnd = end;
        }
        case VERSION -> version = (int) count(bytes, at);
        case CHILDREN_CREATED -> created = count(bytes, at);
        case CHILDREN_RESERVED -> reserved = count(bytes, at);
        case CHILDREN_DELETED -> deleted = count(bytes, at);
        case LAST_CHILD_CHANGE -> pzxid = versionstamps.get(bytes, at);
        case MARK -> mark = decodeMark(bytes, at);
        default -> {}
      }
    }
    if (identity == null) {
      return Node.NONE;
    }
    return new Node(
        identity,
        content == null ? blank.content() : decodeContent(content, contentAt, contentEnd, version),
        (created | reserved | deleted | pzxid) == 0
            ? blank.children()
            : new Children(blank.children().builtIn(), created, reserved, deleted, pzxid),
        mark);
  }

  /**
   * The length of a stored node's data, if its first page ends because they did not fit. Otherwise
   * zero.
   */
  public int lengthOfUnreadData(Page page) {
    if (page.rows().size() != 1 || Keyspace.item(page.rows().getFirst()) != IDENTITY) {
      return 0;
    }
    Row identity = page.rows().getFirst();
    int keyBytes = identity.sizeBytes() - identity.valueLength();
    int zxidBytes = versionstamps.length();
    return Math.max(0, page.nextRowBytes() - keyBytes - zxidBytes - CONTENT_BYTES);
  }

  public Identity decodeIdentity(Row row) {
    return decodeIdentity(row.array(), row.valueOffset(), row.valueOffset() + row.valueLength());
  }

  private Identity decodeIdentity(byte[] bytes, int start, int end) {
    int at = start + versionstamps.length();
    int aclAt = at + IDENTITY_BYTES;
    return new Identity(
        versionstamps.get(bytes, start),
        Bytes.getLong(bytes, at),
        Bytes.getLong(bytes, at + Long.BYTES),
        Lifespan.ofCode(Bytes.getLong(bytes, at + 2 * Long.BYTES)),
        Bytes.getInt(bytes, at + 3 * Long.BYTES),
        aclAt == end ? Acls.OPEN : Arrays.copyOfRange(bytes, aclAt, end));
  }

  private ContentionMark decodeMark(byte[] bytes, int start) {
    int at = start + versionstamps.length();
    return new ContentionMark(versionstamps.get(bytes, start), bytes[at] == 1, bytes[at + 1] == 1);
  }

  private static long count(byte[] bytes, int at) {
    return Long.reverseBytes(Bytes.getLong(bytes, at));
  }

  private Content decodeContent(byte[] bytes, int start, int end, int version) {
    int at = start + versionstamps.length();
    int length = Bytes.getInt(bytes, at + Long.BYTES);
    int dataAt = at + CONTENT_BYTES;
    return new Content(
        versionstamps.get(bytes, start),
        Bytes.getLong(bytes, at),
        version,
        length,
        length == end - dataAt ? bytes : null,
        dataAt);
  }

  private static Node builtIn(String path) {
    return path.equals(CONFIG)
        ? readOnly(PRESENT, 0)
        : unstored(0, Acls.OPEN, PRESENT, requireNonNull(BUILT_IN.get(path)).size());
  }

  /** A node that has always been there, and that anybody may read and nobody may change. */
  public static Node readOnly(byte[] data, int children) {
    return unstored(-1, Acls.encode(Acls.anyone(READ_PERMISSION)).orElseThrow(), data, children);
  }

  private static Node unstored(int aversion, byte[] acl, byte[] data, int children) {
    return new Node(
        new Identity(0, 0, 0, Lifespan.UNLIMITED, aversion, acl),
        Content.of(0, 0, 0, data),
        new Children(children, 0, 0, 0, 0),
        null);
  }
}
