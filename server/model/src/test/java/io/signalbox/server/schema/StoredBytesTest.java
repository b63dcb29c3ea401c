package io.signalbox.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Row;
import io.signalbox.contract.Store;
import io.signalbox.contract.Transaction;
import io.signalbox.contract.VersionstampFormat;
import io.signalbox.fakes.ModelStore;
import io.signalbox.fakes.Simulation;
import io.signalbox.fakes.VersionedMap;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.EventType;
import io.signalbox.protocol.Reply;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.cluster.Failover;
import io.signalbox.server.schema.cluster.StandbyTable;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.cluster.TentativeStop;
import io.signalbox.server.schema.cluster.Timeline;
import io.signalbox.server.schema.events.Author;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.events.ChangeFeeds;
import io.signalbox.server.schema.events.ChangeStream;
import io.signalbox.server.schema.events.LogPack;
import io.signalbox.server.schema.events.LongAcls;
import io.signalbox.server.schema.events.NodeChange;
import io.signalbox.server.schema.events.PersistentWatchRegistry;
import io.signalbox.server.schema.events.SpentWatches;
import io.signalbox.server.schema.events.StreamPosition;
import io.signalbox.server.schema.events.SubscriberLayout;
import io.signalbox.server.schema.events.UnconfirmedEvents;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.ItemId;
import io.signalbox.server.schema.keys.Keyspace;
import io.signalbox.server.schema.keys.TransactionBuilder;
import io.signalbox.server.schema.keys.Versionstamps;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.keys.Zlib;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Holds;
import io.signalbox.server.schema.nodes.Lifespan;
import io.signalbox.server.schema.nodes.Node;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.schema.nodes.Usage;
import io.signalbox.server.schema.sessions.BatchId;
import io.signalbox.server.schema.sessions.ExpiryIndex;
import io.signalbox.server.schema.sessions.HeartbeatDate;
import io.signalbox.server.schema.sessions.Receipt;
import io.signalbox.server.schema.sessions.ServerLoad;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.schema.sessions.SessionState;
import io.signalbox.server.schema.sessions.StoreTime;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.SetDataResponse;
import org.junit.jupiter.api.Test;

/**
 * Pins every kind of key and value that the layer stores to the bytes in {@code stored-bytes.txt}.
 * A store outlives the servers that wrote it, and servers of two versions share one during an
 * upgrade, so a rename or a reordering must never change these.
 *
 * <p>To accept a deliberate change, run this with {@code -Dgolden.rewrite} and read the difference.
 * A new line needs nothing more. A line that has been released must stay: see {@link Release}.
 */
class StoredBytesTest {
  private static final Path GOLDEN = Path.of("src/test/resources/stored-bytes.txt");

  private static final long VERSIONSTAMP = 0x1234_5678_9a00L;
  private static final long OLD_ZXID = 0x1111_2222_3300L;
  private static final long SESSION = 0x0102_0304_0506_0708L;
  private static final byte[] ACL =
      Acls.keep(List.of(new ACL(17, new Id("digest", "ann:hash")))).orElseThrow();

  /** Longer values are shown by their start, length and hash. */
  private static final int MAX_SHOWN_BYTES = 200;

  private final Simulation simulation = new Simulation(1);
  private final Store store = new ModelStore(simulation).connect(simulation.newProcess().newLoop());
  private final VersionstampFormat versionstamps = store.versionstamps();
  private final Tables tables = Tables.of(versionstamps);
  private final StringBuilder text = new StringBuilder();

  @Test
  void keysAndValuesAreThoseOfTheFormatsVersion() throws Exception {
    text.append("Format ").append(Release.CURRENT.newestFormat()).append('\n');
    showEveryKindOfKey();
    showNodes();
    showQuotas();
    showSessions();
    showWatches();
    showServers();
    showTransfers();
    showStream();

    if (System.getProperty("golden.rewrite") != null) {
      Files.writeString(GOLDEN, text);
    }
    assertThat(text.toString().lines().toList()).isEqualTo(Files.readAllLines(GOLDEN));
  }

  @Test
  void aPackOfALogIsRead() {
    byte[] pack =
        HexFormat.of()
            .parseHex("ff00000028789c636000033708c5c0cca89f08653201312310b332e927ea270100190d0206");

    assertThat(LogPack.decode(new Row(Keyspace.log(SESSION), pack)))
        .map(it -> "%d.%d %s %s".formatted(it.zxid(), it.ordinal(), it.type(), it.path()))
        .containsExactly("70.0 CREATED /a", "72.1 DELETED /a/b");
  }

  /** Its bytes are pinned by reading them, since another zlib may write other ones. */
  @Test
  void aCompressedReceiptIsRead() {
    byte[] stream = HexFormat.of().parseHex("789cfbffffff6c0628f83fca1e658fb247d983980d000b376770");
    ByteBuffer value = ByteBuffer.allocate(200).put(versionstamps.encode(VERSIONSTAMP));
    value.putLong(OLD_ZXID).putLong(41).putLong(OLD_ZXID + 5).putInt(2);
    value.putInt(-100).putInt(1200).put(stream);
    Key first = Keyspace.session(SESSION, Keyspace.RECEIPT).append(new byte[] {1, 0, 0});
    Row state = new Row(Keyspace.session(SESSION, Keyspace.STATE), new byte[15]);

    var entry =
        tables
            .sessions()
            .entry(SESSION)
            .meaning()
            .apply(List.of(state, new Row(first, value.array())));

    assertThat(entry.receipts().getFirst().receipt().replies())
        .hasSize(100)
        .allMatch(reply -> reply.error() == ErrorCode.NO_NODE);
  }

  /** By reflection, so that a new kind of key cannot be left out. */
  private void showEveryKindOfKey() throws ReflectiveOperationException {
    Map<Class<?>, Object> examples =
        Map.of(
            String.class,
            "/a",
            char.class,
            '?',
            int.class,
            7,
            long.class,
            SESSION,
            Watch.class,
            Watch.data("/a"));
    TreeSet<Key> keys = new TreeSet<>();
    for (Method method : Keyspace.class.getDeclaredMethods()) {
      List<Class<?>> types = List.of(method.getParameterTypes());
      if (method.getReturnType() == Key.class
          && !Modifier.isPrivate(method.getModifiers())
          && !types.contains(Key.class)) {
        keys.add((Key) method.invoke(null, types.stream().map(examples::get).toArray()));
      }
    }
    text.append("\nEvery kind of key\n");
    keys.forEach(key -> text.append("  ").append(key).append('\n'));
  }

  private void showNodes() {
    Nodes nodes = tables.nodes();
    long pending = Versionstamps.pending(1);
    Node plain =
        node(new Node.Identity(pending, 1000, 0, Lifespan.UNLIMITED, 0, Acls.OPEN), "data");
    show("A new node", into -> nodes.write("/a/é", Node.NONE, plain, into));
    Node ephemeral =
        node(new Node.Identity(OLD_ZXID, 1000, SESSION, Lifespan.UNLIMITED, 3, ACL), null)
            .with(Node.Content.of(OLD_ZXID + 1, 2000, 5, null));
    show(
        "An ephemeral with an ACL and no data",
        into -> nodes.write("/e", Node.NONE, ephemeral, into));
    for (Lifespan lifespan : List.of(Lifespan.CONTAINER, Lifespan.ofTtl(5000).orElseThrow())) {
      Node parent =
          node(new Node.Identity(OLD_ZXID, 1000, 0, lifespan, 0, Acls.OPEN), "")
              .with(new Node.Children(0, 9, 4, 2, OLD_ZXID + 2))
              .with(Node.ContentionMark.drafted(true, false));
      show(
          "A contended parent with a lifespan", into -> nodes.write("/p", Node.NONE, parent, into));
    }
    Node big = plain.with(Node.Content.of(pending, 2000, 1, new byte[250_000]));
    show(
        "A set of much data",
        into -> nodes.writeCountingSets("/a", Nodes.key("/a"), plain, big, into));
    show(
        "What is read of a node",
        into ->
            Arrays.stream(Nodes.Aspect.values())
                .forEach(aspect -> nodes.dependOn(Nodes.key("/a"), aspect, into)));
  }

  private void showQuotas() {
    Node limits =
        node(
            new Node.Identity(OLD_ZXID, 1000, 0, Lifespan.UNLIMITED, 0, Acls.OPEN),
            "count=5,bytes=-1");
    String path = "/zookeeper/quota/a/zookeeper_limits";
    show("A new quota", into -> tables.quotas().noteChange(path, Node.NONE, limits, into));
    show(
        "A quota that has been counted",
        into -> tables.quotas().correct("/a", new Usage(2, 300), into));
  }

  /** Only 0.3 writes this form, so it is put together here, and must still be read. */
  private Consumer<TransactionBuilder> withXid(int flags) {
    byte[] password = "sixteen byte key".getBytes(UTF_8);
    ByteBuffer value = ByteBuffer.allocate(19 + password.length).put((byte) flags);
    value.putLong(OLD_ZXID).putInt(30_000).putShort((short) 7).putInt(9).put(password);
    Key key = Keyspace.session(SESSION, Keyspace.STATE);
    assertThat(
            tables.sessions().state(SESSION).meaning().apply(List.of(new Row(key, value.array()))))
        .usingRecursiveComparison()
        .isEqualTo(new SessionState(true, OLD_ZXID, 30_000, 7, password));
    return into -> into.add(new Mutation.Set(key, value.array()));
  }

  private void showSessions() {
    var state = new SessionState(true, OLD_ZXID, 30_000, 7, "sixteen byte key".getBytes(UTF_8));
    show("A live session", into -> tables.sessions().write(SESSION, state, into));
    show("An ended session", into -> tables.sessions().write(SESSION, state.ended(), into));
    show(
        "A session with its origin",
        into -> tables.sessions().write(SESSION, state.from("host"), into));
    show(
        "A session with its first epoch, from 0.5 on",
        into -> tables.sessions().write(SESSION, state.from("host").begunAt(9), into));
    show("A session that a client with no zxid resumed at xid 9, from 0.3 on", withXid(0x05));
    show("The same, resumed again by one that has asked nothing", withXid(0x15));
    show("A heartbeat", into -> tables.expiry().writeHeartbeat(SESSION, 30_000, OLD_ZXID, into));
    for (long least : List.of(0L, OLD_ZXID + 1)) {
      long row = least == 0 ? ExpiryIndex.SHARED_ROW : OLD_ZXID + 2;
      var date = Optional.of(new HeartbeatDate(OLD_ZXID + 2, OLD_ZXID + 3, 350, least));
      show(
          least == 0 ? "A dated heartbeat, from 0.3 on" : "That of a handshake, from 0.3 on",
          into -> tables.expiry().writeHeartbeat(SESSION, row, 30_000, OLD_ZXID, date, into));
    }
    show(
        "A session with only watches left", into -> tables.expiry().noteOnlyWatches(SESSION, into));
    Node node =
        node(new Node.Identity(OLD_ZXID, 1000, 0, Lifespan.UNLIMITED, 0, Acls.OPEN), "data");
    List<Reply> replies =
        List.of(Reply.withStat(new SetDataResponse(node.stat())), Reply.refusal(ErrorCode.NO_NODE));
    var receipt = new Receipt(OLD_ZXID, 41, OLD_ZXID + 5, 2, replies);
    show(
        "A receipt",
        into -> tables.sessions().writeReceipt(new BatchId(SESSION, OLD_ZXID, 41), receipt, into));
    show("A fence", into -> tables.feeds().fence(SESSION, state, into));
  }

  private void showWatches() {
    WatchTables watchTables = tables.watchTables();
    Change change = new Change(Versionstamps.pending(1), 3, EventType.DELETED, "/a/b", ACL);
    List<Watch> watches =
        List.of(
            Watch.data("/a/b"),
            Watch.children("/a/b"),
            Watch.persistent("/a/b"),
            Watch.recursive("/a"));
    for (Watch watch : watches) {
      show(
          "A watch, with its history and an entry of a feed",
          into -> {
            watchTables.subscribe(
                new WatchTables.Subscriber(SESSION, 7), watch, SubscriberLayout.APART, into);
            watchTables.appendToHistory(watch, change, into);
            tables.feeds().append(ChangeFeeds.SHARED, watch, change, into);
            if (watch.isPersistent()) {
              tables.registrations().register(watch, into);
            }
          });
    }
    show(
        "A change that refers to its ACL, and has a long path",
        into -> {
          byte[] reference = LongAcls.referenceTo(ACL);
          Change far = new Change(change.zxid(), 3, change.type(), "/" + "p".repeat(300), ACL);
          watchTables.appendToHistory(Watch.recursive("/"), far, into);
          tables
              .feeds()
              .append(ChangeFeeds.SHARED, Watch.data("/a/b"), change.withAcl(reference), into);
          ReadView empty = new ReadView(store, tables, OLD_ZXID);
          tables.longAcls().keep(reference, change, empty, into);
        });
    show(
        "A delete in one row with its parent's change, which borrows its ACL",
        into -> {
          byte[] reference = LongAcls.referenceTo(ACL);
          Change delete = new Change(change.zxid(), 3, EventType.DELETED, "/a/b", ACL);
          Change parent = new Change(change.zxid(), 4, EventType.CHILDREN_CHANGED, "/a", reference);
          tables
              .feeds()
              .appendFrugally(
                  List.of(
                      new ChangeFeeds.Fired(delete, List.of(Watch.data("/a/b"))),
                      new ChangeFeeds.Fired(parent, List.of(Watch.children("/a")))),
                  into);
          tables.longAcls().lend(reference, parent, into);
        });
    show(
        "An unconfirmed event, and the marks beside it",
        into -> {
          UnconfirmedEvents unconfirmed = tables.unconfirmed();
          unconfirmed.keep(SESSION, new Change(OLD_ZXID, 3, EventType.DELETED, "/a/b", ACL), into);
          unconfirmed.forget(SESSION, OLD_ZXID - 1, into);
          unconfirmed.noteLost(SESSION, OLD_ZXID, into);
        });
    show("The mark of shed events", into -> tables.unconfirmed().noteShed(SESSION, OLD_ZXID, into));
    List<Change> last = List.of(new Change(OLD_ZXID, 3, EventType.DELETED, "/a/b", ACL));
    // Release 0.3 did not compress it.
    ByteBuffer plain = Zlib.expand(ByteBuffer.wrap(LogPack.of(last).value()).position(1));
    byte[] uncompressed = new byte[plain.remaining()];
    plain.get(uncompressed);
    var copy = LogPack.ofValue(uncompressed);
    assertThat(copy.changes()).usingRecursiveComparison().isEqualTo(last);
    show("A copy of those", into -> tables.unconfirmed().keepFolded(SESSION, copy, into));
    show(
        "The mark of a list in pieces",
        into -> tables.unconfirmed().noteCutList(SESSION, OLD_ZXID, into));
    show("The mark of Node.js", into -> tables.unconfirmed().noteDropsSpareEvents(SESSION, into));
    show(
        "The mark of what is likely Go",
        into -> tables.unconfirmed().noteLikelyMatchesByXid(SESSION, into));
    var piece = new UnconfirmedEvents.UnansweredPiece(5, OLD_ZXID, 7);
    show(
        "The piece at which a connection hung up",
        into -> tables.unconfirmed().noteUnansweredPiece(SESSION, piece, into));
    var earlier = new SpentWatches.Earlier(3, 4, List.of(new SpentWatches.Gone(6, 7)));
    byte[] filter = SpentWatches.filterOf(List.of(Watch.data("/a")), 0);
    SpentWatches tally = new SpentWatches(5, true, OLD_ZXID, filter, earlier);
    show("A connection's tally", into -> tables.unconfirmed().noteTally(SESSION, tally, into));
    show(
        "A watch on a numbered node",
        into ->
            watchTables.subscribe(
                new WatchTables.Subscriber(SESSION, 7),
                Watch.data("/q/n-0000000001"),
                SubscriberLayout.APART,
                into));
    show(
        "Since 0.6: watches beside their node, and the mark that all are there",
        into -> {
          var subscriber = new WatchTables.Subscriber(SESSION, 7);
          watchTables.redirect(subscriber, Watch.data("/a/b"), SubscriberLayout.WITH_NODE, into);
          watchTables.redirect(
              subscriber, Watch.children("/a/b"), SubscriberLayout.MIGRATING, into);
          StoredFormat.markMigrated(into);
        });
    List<EventType> types =
        List.of(
            EventType.CREATED,
            EventType.DELETED,
            EventType.DATA_CHANGED,
            EventType.CHILDREN_CHANGED);
    show(
        "A session's log of events",
        into -> {
          watchTables.trim(SESSION, OLD_ZXID, into);
          for (EventType type : types) {
            watchTables.append(
                SESSION,
                new Change(Versionstamps.pending(0), types.indexOf(type), type, "/a", Acls.OPEN),
                into);
          }
        });
    show("A trimmed feed", into -> tables.feeds().trim(7, OLD_ZXID, into));
    show(
        "A lapsed registration",
        into ->
            tables
                .registrations()
                .unregister(
                    new PersistentWatchRegistry.Registration(OLD_ZXID, watches.getLast()), into));
  }

  private void showServers() {
    ExpiryIndex expiry = tables.expiry();
    show("The format's mark", into -> StoredFormat.mark(3, into));
    show(
        "A tick with a wall clock",
        into ->
            expiry.tick(
                new ServerMember(SESSION, new Address("host", 2182)),
                new ServerLoad(3000, 3, 26, 65, true),
                OptionalLong.of(0x01a0_0000_0000L),
                into));
    show(
        "A tick",
        into ->
            expiry.tick(
                new ServerMember(SESSION, new Address("host", 2182)),
                new ServerLoad(3000, 3, 26, 65, true),
                into));
    show(
        "Ages",
        into ->
            expiry.publish(List.of(new ExpiryIndex.Age(OLD_ZXID, 2_000_000_000, 3_000_000)), into));
    show(
        "Ages of a slice's long sessions",
        into -> expiry.publish(7, List.of(new ExpiryIndex.Age(OLD_ZXID, 2_000_000_000, 0)), into));
    show("The store time", into -> tables.storeTime().write(9000, Map.of(OLD_ZXID, 7000L), into));
    show(
        "The store time of a set",
        into -> tables.storeTime().write("/a", new StoreTime.LastSet(OLD_ZXID, 7000), into));
    show(
        "A request's hold",
        into -> tables.holds().place(Holds.Side.REQUEST, List.of("/a"), OLD_ZXID, into));
    show(
        "An urgent cleanup's hold",
        into -> tables.holds().place(Holds.Side.CLEANUP, List.of("/a"), Holds.AT_ONCE, into));
    show("A claim", into -> expiry.claim(7, into));
    show("What a heartbeat reads of its server", into -> expiry.dependOnMembership(SESSION, into));
  }

  private void showStream() {
    var cursor =
        new ChangeStream.Cursor(
            ChangeStream.Role.ARCHIVER, 1, 2, new StreamPosition(OLD_ZXID), 4, 5, 6, false);
    var standby =
        new ChangeStream.Cursor(
            ChangeStream.Role.STANDBY, 1, 2, new StreamPosition(OLD_ZXID), 40_000, 5, 6, false);
    var readers =
        new ChangeStream.Readers(OLD_ZXID, List.of(), 0, new ChangeStream.ParcelFence(0, 0, 0));
    show(
        "A standby's cursor, and a fence of parcels",
        into -> tables.stream().advance(standby, readers, into));
    show(
        "A stopped primary",
        into -> {
          Failover.noteLongestTimeout(40_000, into);
          Failover.stop(1, into);
        });
    show(
        "A standby",
        into -> {
          StandbyTable.write(
              new StandbyTable.State(
                  StandbyTable.Phase.PROMOTED,
                  new StandbyTable.Source(new Timeline(1, 2, 2027, 3), 4, "/etc/a"),
                  new StreamPosition(OLD_ZXID),
                  5,
                  6,
                  new StandbyTable.Loss(7, 8),
                  new StandbyTable.Standing(
                      new StandbyTable.Verdict(StandbyTable.Trust.FORKED, "why", 11, 12),
                      9,
                      13,
                      10,
                      0)),
              into);
          StandbyTable.writeOwner(SESSION, 30_000, into);
          Failover.imposeEmbargo(SESSION, into);
        });
    show(
        "What else a standby keeps",
        into -> {
          StandbyTable.writesOf(
                  new StandbyTable.Unfinished(
                      List.of(
                          new NodeChange(
                              OLD_ZXID, 1, Author.REAPER, "/a", new NodeChange.MadePersistent())),
                      new StreamPosition(OLD_ZXID)))
              .forEach(write -> write.accept(into));
          StandbyTable.notePulse(into);
          StandbyTable.writeAncestry(new Timeline(1, 2, 2027, 3), into);
          StandbyTable.writePace("/a", 500, into);
        });
    show("A stop that is not final", into -> TentativeStop.begin(1, 2, into));
    show("A stream", into -> ChangeStream.start(cursor, into));
    show("A dropped stream", into -> tables.stream().drop(cursor, readers, into));
    NodeChange.Data data = NodeChange.Data.of(new byte[] {'x'});
    Author client = new Author(Author.Kind.CLIENT, SESSION, "sasl:ann", "::1");
    Author restore = new Author(Author.Kind.RESTORE, 0, "root", "host");
    showChange(client, new NodeChange.Created(data, ACL, SESSION, Lifespan.CONTAINER, 1, 2, 3));
    showChange(client, new NodeChange.DataSet(NodeChange.Data.of(null), 1));
    showChange(client, new NodeChange.AclSet(ACL, 2));
    showChange(Author.endOf(SESSION), new NodeChange.Deleted(true));
    showChange(Author.REAPER, new NodeChange.Deleted(false));
    showChange(restore, new NodeChange.CounterRaised(9));
  }

  private void showChange(Author author, NodeChange.Effect effect) {
    var change = new NodeChange(Versionstamps.pending(1), 1000, author, "/a", effect);
    show("A change in the stream", into -> ChangeStream.append(List.of(change), 1, into));
  }

  private void showTransfers() {
    show("A held import lock", into -> tables.importLock().emptyAndLock(SESSION, OLD_ZXID, into));
    show("The end of a load", into -> tables.importLock().open(OLD_ZXID, false, into));
    show("The end of a restore", into -> tables.importLock().open(OLD_ZXID, true, into));
    show("A loader's progress", into -> tables.importLock().writeBatches(7, 41, into));
    show("A backup", into -> tables.changeLog().start(SESSION, into));
    show(
        "A backup's change log",
        into -> {
          into.change(new ItemId.Path("/a"));
          into.change(new ItemId.Session(SESSION));
          tables.changeLog().note(true, into);
        });
  }

  /**
   * Shows the rows that some effects leave in an empty store, and the keys that they conflict on.
   */
  private void show(String title, Consumer<TransactionBuilder> write) {
    TransactionBuilder builder = new TransactionBuilder();
    builder.add(new Mutation.Clear(new Key(new byte[0])));
    write.accept(builder);
    Transaction transaction = builder.toTransaction(OLD_ZXID, 2);
    VersionedMap map = new VersionedMap(versionstamps);
    map.apply(transaction.mutations(), VERSIONSTAMP, _ -> {});
    text.append('\n').append(title).append('\n');
    new TreeSet<>(transaction.readKeys()).forEach(key -> text.append("  reads " + key + "\n"));
    for (Row row : map.rows(VERSIONSTAMP)) {
      text.append("  %s = [%s]\n".formatted(row.key(), spell(row.value())));
    }
  }

  private static String spell(byte[] value) {
    return value.length <= MAX_SHOWN_BYTES
        ? new Key(value).toString()
        : "%s... %d bytes, hash %08x"
            .formatted(new Key(Arrays.copyOf(value, 16)), value.length, Arrays.hashCode(value));
  }

  private static Node node(Node.Identity identity, String data) {
    byte[] bytes = data == null ? null : data.getBytes(UTF_8);
    return new Node(
        identity, Node.Content.of(identity.czxid(), 1000, 0, bytes), Node.Children.NEVER_ANY, null);
  }
}
