package io.signalbox.server.client;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Handshake;
import io.signalbox.protocol.OpCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * How one connection's client behaves, as far as its frames have shown. The protocol does not say
 * which library a client is. This is the only code that guesses, and all other code asks it about
 * behaviour. A guess only chooses among things that a ZooKeeper may do to any client.
 *
 * <p>It is an immutable set of signs. Equal sets share one instance, so a request finds it in the
 * processor's cache, and allocates nothing.
 */
public final class ClientTraits {
  /** It lacks the last byte, as those of Go, Node.js, C 3.4 and old ClickHouse do. */
  private static final int SHORT_HANDSHAKE = 1;

  /** Its session is new, and has had no call but logins. */
  private static final int UNUSED_SESSION = 1 << 1;

  private static final int XID_OF_C = 1 << 2;

  private static final int KAZOOS_LOGIN = 1 << 3;

  private static final int NOT_NODE = 1 << 4;

  private static final int CLICKHOUSE = 1 << 5;

  /** kazoo never sends one. */
  private static final int LIST_OF_WATCHES = 1 << 6;

  /** kazoo 2.8 and Node.js have none. */
  private static final int PERSISTENT_WATCH = 1 << 7;

  /** Its last decoded call was a step of SASL. */
  private static final int IN_SASL = 1 << 8;

  /** Its last call was a login or a list of watches, behind which even C pings. */
  private static final int SETTING_UP = 1 << 9;

  private static final int PING_BEHIND_A_CALL = 1 << 10;

  /** ClickHouse always says that a read-only server will do. Others say so only if told to. */
  private static final int READ_ONLY = 1 << 11;

  private static final int SETS_OF_SIGNS = 1 << 12;

  /** Through 3.9 the C library numbers its calls from the Unix time. */
  private static final int LEAST_XID_OF_C = 1 << 30;

  /** Only Java and C give their lists this xid. Those below it are numbers that have wrapped. */
  private static final int XID_OF_A_LIST = -8;

  private static final int XID_OF_A_LOGIN = -4;

  /** ClickHouse begins each session by reading one of these, unless its handshake is short. */
  private static final Set<String> KEEPER_PROBES =
      Set.of("/keeper/feature_flags", "/keeper/api_version");

  private static final List<ClientTraits> ALL =
      IntStream.range(0, SETS_OF_SIGNS).mapToObj(ClientTraits::new).toList();

  /** Those of a client that has sent nothing. */
  public static final ClientTraits NONE = ALL.getFirst();

  private final int signs;

  private ClientTraits(int signs) {
    this.signs = signs;
  }

  public static ClientTraits of(Handshake handshake) {
    return NONE.set(SHORT_HANDSHAKE, !handshake.hasReadOnlyByte())
        .set(READ_ONLY, handshake.allowsReadOnly())
        .set(UNUSED_SESSION, handshake.sessionId() == 0);
  }

  /** A call has come, and may have to wait to be decoded. */
  public ClientTraits afterFrame(int opCode) {
    return add(LIST_OF_WATCHES, OpCode.isWatchList(opCode))
        .set(SETTING_UP, opCode == OpCode.AUTH || OpCode.isWatchList(opCode));
  }

  public ClientTraits afterPing(boolean hasCalls) {
    return add(PING_BEHIND_A_CALL, hasCalls && !has(SETTING_UP));
  }

  /** kazoo numbers each login's steps from one. Java does so only while it can hold no lock yet. */
  public ClientTraits after(Call call) {
    Request request = call.request();
    boolean isFirst = has(UNUSED_SESSION);
    return set(IN_SASL, request instanceof Request.Sasl)
        .add(KAZOOS_LOGIN, request instanceof Request.Sasl && call.xid() == 1)
        .add(XID_OF_C, call.xid() >= LEAST_XID_OF_C || call.xid() <= XID_OF_A_LIST)
        .add(PERSISTENT_WATCH, namesPersistentWatch(request))
        .add(NOT_NODE, rulesOutNode(call, isFirst))
        .add(
            CLICKHOUSE,
            isFirst && request instanceof Request.GetData it && KEEPER_PROBES.contains(it.path()))
        .set(UNUSED_SESSION, isFirst && request instanceof Request.Auth);
  }

  /**
   * Node.js gives logins their own xid, and numbers all else from zero in each session. Go numbers
   * everything, from one.
   */
  private static boolean rulesOutNode(Call call, boolean isFirstOfSession) {
    return call.request() instanceof Request.Auth
        ? call.xid() != XID_OF_A_LOGIN
        : isFirstOfSession && call.xid() != 0;
  }

  private static boolean namesPersistentWatch(Request request) {
    return request instanceof Request.AddWatch
        || (request instanceof Request.SetWatches list
            && !(list.persistent().isEmpty() && list.recursive().isEmpty()));
  }

  /**
   * Whether it may send requests ahead of its list of watches, and no list if it holds none, as Go
   * and Node.js do.
   */
  public boolean mayListLate() {
    return has(SHORT_HANDSHAKE);
  }

  /** Whether it may send its login behind the calls that it made while away, as Node.js does. */
  public boolean mayLogInLate() {
    return has(SHORT_HANDSHAKE);
  }

  /** Whether the client of this piece sends its whole list ahead of all else, as Java and C do. */
  public static boolean isListedFirst(Call piece) {
    return piece.xid() == XID_OF_A_LIST;
  }

  /**
   * Whether a client that may list late can have cut its list behind a piece of this size. Node.js
   * never cuts it. Go with persistent watches does not count the lengths of their two lists.
   */
  public static boolean mayBeCutPiece(int sizeBytes, int limitBytes) {
    return sizeBytes <= limitBytes + 2 * Integer.BYTES;
  }

  /**
   * Whether a client that may list late never pings while it waits for this call, and has listed
   * first after all. So does C 3.4.
   */
  public static boolean mayWaitInSilence(Call call) {
    return call.xid() >= LEAST_XID_OF_C || call.xid() < XID_OF_A_LIST;
  }

  /**
   * Whether a client that may list late, and begins its session with this call, hides an event for
   * a watch that it does not hold. Node.js does.
   */
  public static boolean dropsSpareEvents(Call first) {
    return first.xid() == 0;
  }

  /**
   * Whether a client that may list late, and makes this call before it has had any reply, is likely
   * to bear one out of turn. It is Go, unless it is Node.js and has lost calls with an earlier
   * connection. Only {@linkplain #orderOf two of its lists} can tell.
   */
  public static boolean likelyMatchesByXid(Call first) {
    return first.xid() != 0 && !(first.request() instanceof Request.Auth);
  }

  /**
   * A hash of the piece's paths in their order, which is the same on every server. Node.js always
   * lists the same watches in the same order, and Go in a new one each time.
   */
  public static int orderOf(Request.SetWatches piece) {
    return List.of(piece.data(), piece.exist(), piece.child()).hashCode();
  }

  /** Of the clients that list their watches late, only Go bears a reply out of turn. */
  public boolean matchesRepliesByXid() {
    return has(SHORT_HANDSHAKE) && !mayBeNode();
  }

  /** Whether it has shown that it keeps its watches across a reconnect. */
  public boolean keepsWatches() {
    return has(LIST_OF_WATCHES);
  }

  /** Whether it has shown that. C never does. */
  public boolean pingsWhileItWaits() {
    return has(PING_BEHIND_A_CALL);
  }

  /** Whether each frame that it gets may put off its next ping, as for kazoo and Node.js. */
  public boolean mayPingOnlyWhenQuiet() {
    return !has(PERSISTENT_WATCH);
  }

  /** Go pings on a ticker, and the others only when they are idle. */
  public boolean mayPingThoughBusy() {
    return has(SHORT_HANDSHAKE);
  }

  /** Node.js has one thread, so each of its pings may be a little late. */
  public boolean mayPingLate() {
    return has(SHORT_HANDSHAKE);
  }

  /** That thread also runs its handlers, so it may ping any time after its last frame was sent. */
  public boolean mayReadLate() {
    return mayBeNode();
  }

  /** Node.js has no timeout for a silent server, and that of Go for a handshake is long. */
  public boolean mayWaitForEver() {
    return has(SHORT_HANDSHAKE);
  }

  /** Node.js keeps a torn frame, and takes the answer to its next handshake for the rest. */
  public boolean mayKeepTornFrame() {
    return has(SHORT_HANDSHAKE);
  }

  /** Node.js must get all that its link has been given, and a hang-up waits behind that. */
  public boolean needsShortQueue() {
    return mayBeNode();
  }

  /**
   * Whether its multi reads are Keeper's. That is no choice among ZooKeeper's ways, so it takes
   * both the first call and the handshake of ClickHouse.
   */
  public boolean takesServerForKeeper() {
    return has(CLICKHOUSE) && (has(READ_ONLY) || has(SHORT_HANDSHAKE));
  }

  public boolean isLoggingIn() {
    return has(IN_SASL);
  }

  /** kazoo does so during its login, and gives up for good. It tries again if it times out. */
  public boolean takesHangUpForRefusal() {
    return has(IN_SASL) && has(KAZOOS_LOGIN);
  }

  /**
   * C 3.4 takes an event's zxid for its last, and would lose the other events of that zxid at a
   * reconnect. It is shown none, as every client is by ZooKeeper 3.8.
   */
  public long zxidOfEvent(long zxid) {
    return has(SHORT_HANDSHAKE) && has(XID_OF_C) ? -1 : zxid;
  }

  /**
   * The reply in a form that ends no library's process or session, and that none takes for a
   * success. Node.js throws at an error for which it has no name, and ClickHouse's query hangs.
   */
  public Reply adapt(Request request, Reply reply) {
    if (!reply.isOk() && lacksNewErrors() && reply.error().older() != reply.error()) {
      return adapt(request, Reply.refusal(reply.error().older()));
    }
    return request instanceof Request.Multi multi && reply.isFailedMulti()
        ? adaptFailure(multi, reply)
        : reply.shownFor(request);
  }

  /**
   * C reads a multi's steps whatever the header says. kazoo raises only the header's error, and its
   * own queue ignores the steps. ClickHouse ends its session at steps behind an error. So a refusal
   * that is not the steps' fault is in both only for a client that may be kazoo
   * (journal/bugs/clients/bug-a-refused-multi-ended-clickhouses-session.md).
   */
  private Reply adaptFailure(Request.Multi multi, Reply reply) {
    boolean mayBeKazoo = !has(SHORT_HANDSHAKE) && !has(CLICKHOUSE);
    if (!reply.isOk()) {
      Reply steps = Reply.ofFailedMulti(multi.steps().size(), 0, reply.error());
      return mayBeKazoo ? steps.headedBy(reply.error()) : steps;
    } else if (mayBeKazoo && reply.refuses(multi, ErrorCode.SYSTEM_ERROR)) {
      return reply.headedBy(ErrorCode.SYSTEM_ERROR);
    }
    return lacksNewErrors() ? reply.withOlderErrors() : reply;
  }

  private boolean lacksNewErrors() {
    return has(SHORT_HANDSHAKE) || takesServerForKeeper();
  }

  private boolean mayBeNode() {
    return has(SHORT_HANDSHAKE) && !has(NOT_NODE) && !has(PERSISTENT_WATCH);
  }

  private boolean has(int sign) {
    return (signs & sign) != 0;
  }

  private ClientTraits add(int sign, boolean isShown) {
    return isShown ? set(sign, true) : this;
  }

  private ClientTraits set(int sign, boolean isShown) {
    return has(sign) == isShown ? this : ALL.get(signs ^ sign);
  }
}
