package io.signalbox.server.schema.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Range;
import io.signalbox.contract.Row;
import io.signalbox.protocol.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Names every key that a server uses. A key is a space, a group, a zero byte, an item and perhaps a
 * tail. No path holds a zero byte, so "/a", "/a b" and "/a/x" can never be confused. In this table,
 * "vs" is a versionstamp.
 *
 * <pre>
 * space group     item + tail     value                                    table
 * n     path      a               czxid, ctime, owner, lifespan, ACL       Nodes
 *                 b               mzxid, mtime, length, data
 *                 c, d            children ever created, ever deleted
 *                 e               pzxid
 *                 f               contention mark: vs, colocated?, whole?
 *                 g               its version: how often it was set
 *                 h               more children ever created: see SequenceReservation
 *                 i               (never there: only a delete clears it)
 *                 j               (a deposit, or left by 0.3: never read)
 *                 k               mzxid, the store time of that set        StoreTime
 *                 x number        a chunk of data too big for b            Nodes
 *                 y session       the feed of a subscriber to its data     WatchTables
 *                 z session       the same for its children
 *                 y, z            (never there: cleared as those change)
 * c     path      a name          (a child)
 * #     stripe    a               a share of the count of nodes            NodeCounts
 * q               a path          the limits of its quota                  Quotas
 * u     stripe path  a, b         a share of its nodes, of its bytes
 * U     path      a               vs of its last recount, counted?
 *                 l vs number     a change in usage, and its node's path   UsageLogs
 *                 b path          (that quota's changes are logged)
 * r     slice     a date path     vs, delay: a node that may be due        ReapCandidates
 * D, C  path      a session       as y and z of a node, until migrated     SubscriberLayout
 * N     path      a name session  (subscribes to a numbered child's data)  WatchTables
 * H, J  path      a vs ordinal    type: the history of its data, children
 * P, R  path      a session       the feed of a persistent or a recursive subscriber
 * K, L  path      a vs ordinal    type, rest of path: their history
 * l     session   a               the zxid through which it is trimmed
 *                 a vs ordinal    an entry of its log: type, path, ACL; or a LogPack
 *                 a fc vs ordinal a LogPack of events from before that trim
 *                 a fd            what its last connection knew of its watches
 *                 a fe vs ordinal an entry, kept for a one-shot watch      UnconfirmedEvents
 *                 a ff a, b, c, d zxids: sent, forgotten, lost, shed
 *                 a ff e          (left by 0.4, and means nothing)
 *                 a ff f          where the newest of those sent begin
 *                 a ff g          (its client matches replies by xid)
 *                 a ff h          the zxid of its last list in pieces
 *                 a ff i          (its client began as Node.js does)
 * o     session   f kind path     since when it subscribes to that watch
 *                 e path          (an ephemeral that it owns)              Nodes
 * s     session   o               live?, epoch, timeout, feed, origin,     Sessions
 *                                 password
 *                 r parity number a chunk of one of its last two receipts
 *                 z               (never there: only cleared and read)     StoreProbe
 * v               a vs kind path  (a persistent watch got a subscriber)    PersistentWatchRegistry
 * ~w              l vs hash       (the same, as loops read it)
 *                 n               how many of those have lapsed
 *                 o               the session whose end lifts the grace period  Failover
 *                 p               (a backup is running)                    BackupChangeLog
 *                 q               vs of the last quota's change            Quotas
 *                 r               the number of the last order             RuleTable
 *                 s               (changes are streamed), or dropped       ChangeStream
 *                 t               the standby or move that stopped it      Failover
 *                 u               vs of the mark below
 *                 v               the format that the servers use          StoredFormat
 *                 w               what is added to sequential names        NameOffsets
 *                 x               the last epoch before a loss             Failover
 *                 z               what versions skip for each loss         VersionSkips
 *                 {               (D and C are empty for good)             StoredFormat
 * W     hash, or none             (never there: a conflict key)
 * z     feed      l vs ordinal w  a change to watches: type, path, ACL     ChangeFeeds
 *                 l vs session    the epoch that is fenced
 *                 m               its signal key: vs of the last signal
 *                 o               the zxid through which it is trimmed
 * ~z    feed                      the same, of the feeds that all servers tail
 * A     hash      a               a long ACL that the shared feed names    LongAcls
 *                 b, c            vs of the last change that names it, or borrows it
 * I               a               vs of the last change in no history      ChangeFeeds
 * h               a, b hash vs    when a hold on that path is due          Holds
 * T     name                      (never there: only conflicted on)
 *       edit day run slot  a      the last attempt of a tree command       EditReceipts
 * x     slice     a session       last heartbeat, timeout, received, date  ExpiryIndex
 *                 a session epoch the same, of a resumed connection
 * y               a               published ages of versionstamps          ExpiryIndex
 *                 c slice         vs of the last claim on it
 *                 p server        its last tick: vs, load, wall clock, address
 *                 r name          the id and address of that server        Roster
 *       slice     a               published ages of its long sessions
 *       time      a, b            vs, store time; that of some versions    StoreTime
 *                 c               vs, the wall clocks' time at its zero
 *                 d               vs, the last time of the last load's source
 *                 e number        a version, and a time that it has reached
 *       rules     a, b            limits and bans; the last order logged   RuleTable
 *                 l number        an operator's order
 *       rates     a server        what its clients use of each limit       ServerNotes
 *       room      a server        how many more clients it would take
 *       growth    a server        the subtrees that it saw fill the store
 * p     limit     a session, b    (counts against that limit); how many    SeatTable
 * g               a               the loader at work, the zxid loaded      ImportLock
 *                 b               vs of the end of the last load
 *                 c               its tree, its branch, where that forked  Ancestry
 * G     stream    a               how many batches it has loaded
 *       standby   a, b session    whom it follows, how far; a timeout      StandbyTable
 *                 c, d number, e  its standing; a half-applied             StandbyTable
 *                                 transaction; the primary's answers
 *                 f, g path       its primary's timeline; a parent's pace
 *                 h               how much of its own history it has lost
 *                 i               the limit of its primary's archiver
 * b               a               the backup that is running               BackupChangeLog
 *       lease     a               vs of its last sign of life
 *                 b               when the last one began that was stored
 * B     stripe    a vs number     nodes and sessions that changed
 * S               a               how far the archiver has come            ChangeStream
 *       standby   a               the same for the standby
 *       parcels   a               vs, version and time of their last fence
 *       timeout   a               the longest that any server grants       Failover
 *       stopping  a               a promotion's stop that is not final     TentativeStop
 *       stripe    b               bytes ever appended
 *                 c version id n  a chunk of changes that were sent ahead
 *                 l vs number     a chunk of a transaction's changes
 * </pre>
 *
 * <p>Values that change for different reasons have different keys, so that a transaction conflicts
 * only on what it used. Values that are read together lie together, so that one scan gets them. A
 * space that begins with {@link Key#BROADCAST} is one that every server tails.
 */
public final class Keyspace {
  /** Several times the servers of a large cluster, and few enough to look at each every second. */
  public static final int FEEDS = 256;

  public static final char IDENTITY = 'a';
  public static final char CONTENT = 'b';
  public static final char CHILDREN_CREATED = 'c';
  public static final char CHILDREN_DELETED = 'd';
  public static final char LAST_CHILD_CHANGE = 'e';
  public static final char MARK = 'f';
  public static final char VERSION = 'g';
  public static final char CHILDREN_RESERVED = 'h';
  public static final char EXISTENCE = 'i';
  public static final char DEPOSIT = 'j';
  public static final char LAST_SET = 'k';
  public static final char CHUNK = 'x';
  public static final char DATA_SUBSCRIBERS = 'y';
  public static final char CHILD_SUBSCRIBERS = 'z';

  public static final char EPHEMERAL = 'e';
  public static final char SUBSCRIPTION = 'f';

  public static final char LOG = 'l';
  public static final char SIGNAL = 'm';
  public static final char STATE = 'o';
  public static final char RECEIPT = 'r';
  public static final char PROBED = 'z';

  public static final char TRIMMED = 'o';

  public static final char ACL = 'a';
  public static final char LAST_USE = 'b';
  public static final char LAST_LOAN = 'c';

  public static final char LAPSED = 'n';

  public static final char EMBARGO = 'o';
  public static final char BACKING_UP = 'p';
  public static final char QUOTAS_CHANGED = 'q';
  public static final char LAST_ORDER = 'r';
  public static final char STREAMING = 's';
  public static final char STOPPED = 't';
  public static final char MARKED = 'u';
  public static final char FORMAT = 'v';
  public static final char NAME_OFFSETS = 'w';
  public static final char SESSIONS_ENDED = 'x';
  // The store has 'y': see Losses.
  public static final char VERSION_SKIPS = 'z';
  public static final char SUBSCRIBERS_MIGRATED = '{';

  public static final char READING = 'a';
  public static final char VERSIONS_SEEN = 'b';
  // Releases before 0.5 may have left 'c' and 'd'.
  public static final char DATE = 'e';

  public static final char NODES_USED = 'a';
  public static final char BYTES_USED = 'b';

  public static final char AGES = 'a';
  public static final char CLAIM = 'c';
  public static final char TICK = 'p';
  public static final char ROSTER = 'r';

  /** A space whose keys begin as those of a list of children do. */
  public static final char SUBSCRIBERS_OF_NUMBERED = 'N';

  /** The item of a group that holds only one kind. */
  private static final char MEMBER = 'a';

  /** The value of a key that says all by being there. */
  public static final byte[] PRESENT = {};

  /** A session's group is its id in so many hexadecimal digits. */
  private static final int SESSION_DIGITS = 16;

  private static final int SESSION_KEY_BYTES = SESSION_DIGITS + 3;

  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(UTF_8);

  /** The zero that ends a key's group, and its item. */
  public static final int ITEM_BYTES = 2;

  private Keyspace() {}

  public static Key node(String path, char item) {
    return key('n', path, item);
  }

  public static Key children(String path) {
    return key('c', path, MEMBER);
  }

  /** The {@link #children} of a valid path and of all below it. "/a b" lies between the two. */
  public static List<Range> listsFrom(String path) {
    boolean isRoot = path.endsWith("/");
    Range below = Range.startingWith(new Key(("c" + path + (isRoot ? "" : "/")).getBytes(UTF_8)));
    return isRoot ? List.of(below) : List.of(Range.startingWith(children(path)), below);
  }

  /** The {@link #children} of the node that a row of a list names, given any key of that list. */
  public static Key childrenOfChild(Key list, Row child) {
    int parentEnd = list.groupLength();
    // Only the root's path ends with a slash.
    int nameAt = list.bytes()[parentEnd - 1] == '/' ? parentEnd : parentEnd + 1;
    int nameBytes = child.keyLengthAfterGroup() - ITEM_BYTES;
    byte[] key = framed('c', nameAt - 1 + nameBytes, MEMBER, 0);
    System.arraycopy(list.bytes(), 0, key, 0, parentEnd);
    key[nameAt - 1] = '/';
    child.copyEndOfKey(nameBytes, key, nameAt);
    return new Key(key);
  }

  /** The entry of a valid path among its parent's {@link #children}. */
  public static Key child(String path) {
    return childOf(node(path, IDENTITY));
  }

  /** The same, given any of the node's keys that has no tail. */
  public static Key childOf(Key node) {
    byte[] from = node.bytes();
    int end = from.length - ITEM_BYTES;
    int nameAt = end;
    while (from[nameAt - 1] != '/') {
      nameAt--;
    }
    int parentBytes = Math.max(1, nameAt - 2);
    byte[] key = framed('c', parentBytes, MEMBER, end - nameAt);
    System.arraycopy(from, 1, key, 1, parentBytes);
    System.arraycopy(from, nameAt, key, 1 + parentBytes + ITEM_BYTES, end - nameAt);
    return new Key(key);
  }

  /** The length of the path in such a key. */
  public static int pathBytes(Key node) {
    return node.length() - 1 - ITEM_BYTES;
  }

  /** Whether a node could have the path, given any of its keys that has no tail. */
  public static boolean isValid(String path, Key node) {
    return Paths.isValid(path, node.bytes(), 1, 1 + pathBytes(node));
  }

  public static Key nodeCount(int stripe) {
    return key('#', Integer.toString(stripe), MEMBER);
  }

  public static Key quotas() {
    return key('q', "", MEMBER);
  }

  public static Key usage(String path, int stripe, char item) {
    return key('u', stripe + path, item);
  }

  public static Key baseline(String path) {
    return key('U', path, MEMBER);
  }

  public static Key openUsageLogs() {
    return key('U', "", 'b');
  }

  public static Key usageLog(String path) {
    return key('U', path, LOG);
  }

  public static Key candidates(int slice) {
    return key('r', Integer.toString(slice), MEMBER);
  }

  /** A group of their own, which those of a one-shot watch have only until they are migrated. */
  public static Key subscribers(Watch watch) {
    return key(spaceOfSubscribers(watch.kind()), watch.path(), MEMBER);
  }

  /** Their item in the group of their node. */
  public static char itemOfSubscribers(Watch.Kind oneShot) {
    return oneShot == Watch.Kind.DATA ? DATA_SUBSCRIBERS : CHILD_SUBSCRIBERS;
  }

  private static char spaceOfSubscribers(Watch.Kind kind) {
    return switch (kind) {
      case DATA -> 'D';
      case CHILDREN -> 'C';
      case PERSISTENT -> 'P';
      case RECURSIVE -> 'R';
    };
  }

  public static Key subscribersOfNumbered(String parent) {
    return key(SUBSCRIBERS_OF_NUMBERED, parent, MEMBER);
  }

  public static Key history(Watch watch) {
    char space =
        switch (watch.kind()) {
          case DATA -> 'H';
          case CHILDREN -> 'J';
          case PERSISTENT -> 'K';
          case RECURSIVE -> 'L';
        };
    return key(space, watch.path(), MEMBER);
  }

  public static Key registrations(char item) {
    return key((char) Key.BROADCAST, "w", item);
  }

  public static Key registrationPaths() {
    return key('v', "", MEMBER);
  }

  public static Key commonConflictKey() {
    return key('W', "", MEMBER);
  }

  public static Key conflictKey(long pathHash) {
    return key('W', Long.toUnsignedString(pathHash, 32), MEMBER);
  }

  public static Key feed(int feed, char item) {
    return feed < FEEDS
        ? key('z', Integer.toString(feed), item)
        : key((char) Key.BROADCAST, "z" + feed, item);
  }

  public static Key holds(char item) {
    return key('h', "", item);
  }

  public static Key unindexed() {
    return key('I', "", MEMBER);
  }

  public static Key longAcl(String hash, char item) {
    return key('A', hash, item);
  }

  public static Key session(long id, char item) {
    return new Key(ofSession('s', id, item, 0));
  }

  /** The first chunk of one of a session's two receipts. */
  public static Key receipt(long session, int parity) {
    byte[] key = ofSession('s', session, RECEIPT, 1 + Short.BYTES);
    key[SESSION_KEY_BYTES] = (byte) parity;
    return new Key(key);
  }

  public static Key ephemeral(long session, String path) {
    return ephemeralOf(session, node(path, IDENTITY));
  }

  public static Key ephemeralOf(long session, Key node) {
    byte[] key = ofSession('o', session, EPHEMERAL, pathBytes(node));
    System.arraycopy(node.bytes(), 1, key, SESSION_KEY_BYTES, pathBytes(node));
    return new Key(key);
  }

  /** What a session owns and subscribes to. */
  public static Key ownedBySession(long session, char item) {
    return new Key(ofSession('o', session, item, 0));
  }

  public static Key log(long session) {
    return new Key(ofSession('l', session, MEMBER, 0));
  }

  /**
   * A key that serves only to make transactions conflict. It has a group to itself, because in the
   * group of a log every append could be taken for a conflict.
   */
  public static Key turn(String name) {
    return key('T', name, MEMBER);
  }

  public static Key heartbeats(int slice) {
    return key('x', Integer.toString(slice), MEMBER);
  }

  public static Key membership(char item) {
    return key('y', "", item);
  }

  public static Key agesOfSlice(int slice) {
    return key('y', Integer.toString(slice), AGES);
  }

  public static Key storeTime(char item) {
    return key('y', "time", item);
  }

  public static Key rules(char item) {
    return key('y', "rules", item);
  }

  public static Key notes(String table) {
    return key('y', table, MEMBER);
  }

  public static Key seats(long limit, char item) {
    return key('p', Long.toHexString(limit), item);
  }

  public static Key opened() {
    return key('g', "", 'b');
  }

  public static Key timeline() {
    return key('g', "", 'c');
  }

  public static Key importLock() {
    return key('g', "", MEMBER);
  }

  public static Key loaded(int stream) {
    return key('G', Integer.toString(stream), MEMBER);
  }

  public static Key backup() {
    return key('b', "", MEMBER);
  }

  public static Key backupLease() {
    return key('b', "lease", MEMBER);
  }

  public static Key lastBackup() {
    return key('b', "lease", 'b');
  }

  public static Key changeLog(int stripe) {
    return key('B', Integer.toString(stripe), MEMBER);
  }

  public static Key standby(char item) {
    return key('G', "standby", item);
  }

  public static Key ofStream(String name) {
    return key('S', name, MEMBER);
  }

  public static Key stream(int stripe, char item) {
    return key('S', Integer.toString(stripe), item);
  }

  /** Every space before the membership table and the feeds, which running servers hold on to. */
  public static Range contents() {
    return new Range(new Key(new byte[0]), new Key(new byte[] {'y'}));
  }

  /** From an item of a group through a later one, tails included. */
  public static Range through(Key first, char lastItem) {
    return Range.upToLastByte(first, lastItem + 1);
  }

  public static char item(Key key) {
    return (char) key.bytes()[key.groupLength() + 1];
  }

  public static char item(Row row) {
    return (char) row.keyByteAfterGroup(1);
  }

  public static Key withId(Key prefix, long id) {
    byte[] key = Arrays.copyOf(prefix.bytes(), prefix.length() + Long.BYTES);
    Bytes.putLong(key, prefix.length(), id);
    return new Key(key);
  }

  /** The id with which a key ends. */
  public static long lastId(Key key) {
    return ByteBuffer.wrap(key.bytes()).getLong(key.length() - Long.BYTES);
  }

  /** What follows the group and the item. */
  public static ByteBuffer afterItem(Key key) {
    return ByteBuffer.wrap(key.bytes()).position(key.groupLength() + 2);
  }

  /** The text that follows the first {@code length} bytes of a key. */
  public static String textAfter(int length, Key key) {
    return new String(key.bytes(), length, key.length() - length, UTF_8);
  }

  private static Key key(char space, String group, char item) {
    byte[] name = group.getBytes(UTF_8);
    byte[] key = framed(space, name.length, item, 0);
    Bytes.put(key, 1, name);
    return new Key(key);
  }

  private static byte[] ofSession(char space, long id, char item, int tailBytes) {
    byte[] key = framed(space, SESSION_DIGITS, item, tailBytes);
    for (int at = SESSION_DIGITS; at > 0; at--, id >>>= 4) {
      key[at] = HEX_DIGITS[(int) id & 15];
    }
    return key;
  }

  private static byte[] framed(char space, int groupBytes, char item, int tailBytes) {
    byte[] key = new byte[groupBytes + 3 + tailBytes];
    key[0] = (byte) space;
    key[groupBytes + 2] = (byte) item;
    return key;
  }
}
