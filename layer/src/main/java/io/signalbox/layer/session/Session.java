package io.signalbox.layer.session;

import io.signalbox.contract.Store;
import io.signalbox.layer.access.Access;
import io.signalbox.layer.access.Reader;
import io.signalbox.layer.auth.Caller;
import io.signalbox.layer.auth.Credentials;
import io.signalbox.layer.data.Change;
import io.signalbox.layer.data.JobId;
import io.signalbox.layer.data.Logs;
import io.signalbox.layer.data.Part;
import io.signalbox.layer.data.Receipt;
import io.signalbox.layer.data.Sessions;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Watch;
import io.signalbox.layer.expiry.Ending;
import io.signalbox.layer.job.Answer;
import io.signalbox.layer.job.Order;
import io.signalbox.layer.job.Router;
import io.signalbox.layer.tree.Corrections;
import io.signalbox.runtime.Invariant;
import io.signalbox.wire.Call;
import io.signalbox.wire.ErrorCode;
import io.signalbox.wire.Frames;
import io.signalbox.wire.Handshake;
import io.signalbox.wire.Reply;
import io.signalbox.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Serves one session on one connection, a step at a time.
 *
 * <p>Every step ends by {@linkplain #observe observing} the store at one version: the session's
 * state, its log and the shared one since the last step, and whatever the step came for. A reply
 * with zxid Z is then queued after every event through Z, and before any later one. That one rule
 * keeps the promises <i>ordered</i> and <i>event-first</i>, and the state keeps <i>final</i>. The
 * bell only makes events prompt.
 */
final class Session implements SharedLog.Listener {
  /** Bounds the follows that one job adds or drops. Even short paths then stay under 1 MB. */
  private static final int MAX_UPKEEP_PATH_CHARS = 64 * 1024;

  private record Sight<T>(long version, Sessions.View view, T seen) {}

  private final Access access;
  private final Router router;
  private final Connection connection;
  private final Lease lease;
  private final long id;
  private final SharedLog sharedLog;
  private final Watches watches;
  private final Relisting relisting;
  private final Runs runs;

  /** The log has been read through here. */
  private long cursor;

  private long jobs;
  private boolean stepping = true;

  private Store.Watch bell;
  private byte[] bellValue;
  private long rangAt;

  /** How long the client had attended at the last upkeep, and how far its log was delivered. */
  private long upkeepNanos;

  private long deliveredAtUpkeep;
  private long sharedAtUpkeep;
  private boolean logHasGrown;

  Session(
      Access access,
      Router router,
      SharedLog sharedLog,
      Connection connection,
      Lease lease,
      Handshake handshake) {
    this.router = router;
    this.sharedLog = sharedLog;
    this.watches = new Watches(sharedLog, this);
    this.access = access;
    this.connection = connection;
    connection.countWatchesWith(watches::held);
    this.lease = lease;
    this.id = lease.session();
    this.runs =
        new Runs(
            Math.min(access.settings().tuning().runCalls(), access.store().stamps().maxSlots()));
    this.relisting = new Relisting(access.loop(), watches, handshake, this::deliverBacklog);
    this.cursor = Math.max(0, handshake.lastZxidSeen());

    this.logHasGrown = handshake.sessionId() != 0;
  }

  /** Picks up where earlier connections left off, at a version that shows this one attached. */
  void start(long version) {
    var follows = access.tables().logs().follows(id, Integer.MAX_VALUE);
    access
        .reader()
        .read(
            version,
            connection::isOpen,
            at -> at.get(follows),
            watched -> restore(watched, version));
  }

  private void restore(List<Watch> follows, long version) {
    long lastZxidSeen = cursor;
    watches.restore(follows, lastZxidSeen);
    relisting.begin();
    // The histories must reach to where listening began, and a fresh version does.
    observe(
        follows.isEmpty() ? version : Reader.FRESH,
        news(false),
        snapshot -> Relisting.histories(follows, lastZxidSeen, snapshot),
        (missed, _) -> missed.forEach(watches::add));
  }

  /** Takes the next step, if one is due and none is under way. */
  void advance() {
    if (!connection.isServing()) {
      stopListening();
    } else if (!stepping && connection.isReady()) {
      stepping = true;
      if (!beginStep()) {
        stepping = false;
      }
    }
  }

  @Override
  public boolean offer(Watch watch, Change change) {
    return watches.offer(watch, change, stepping);
  }

  @Override
  public void offeredThrough(long version) {
    rangAt = Math.max(rangAt, version);
    advance();
  }

  /** It will reconnect, and catch up as well as can be. */
  @Override
  public void missed() {
    connection.close();
  }

  private boolean beginStep() {
    Call call = connection.nextCall();
    Request request = call == null ? null : call.request();
    if (relisting.isOpen() && endsList(request)) {
      relisting.end();
      finishStep();
      return true;
    }
    if (connection.attendedNanos() - upkeepNanos >= lease.timeoutNanos() * 3 / 2 && beginUpkeep()) {
      return true;
    }
    switch (request) {
      case null -> {
        if (rangAt <= cursor) {
          return false;
        }
        observeInHerd(rangAt, _ -> true, (_, _) -> {});
      }
      case Request.Read _, Request.Write _ -> serve();
      case Request.SetWatches piece -> relist(piece);
      case Request.Close _ -> close(call);
      case Request.Proof proof -> prove(proof);
      case Request.WhoAmI _ ->
          observe(
              Reader.FRESH,
              news(false),
              _ -> connection.login().whoAmI(),
              (ids, _) -> answer(cursor, ids));
      case Request.Malformed _ -> dismiss(ErrorCode.MARSHALLING_ERROR);
      case Request.Unserved _ -> dismiss(ErrorCode.UNIMPLEMENTED);
      case Request.Unknown _, Request.Ping _ -> dismissAndHangUp(ErrorCode.UNIMPLEMENTED);
    }
    return true;
  }

  private boolean endsList(Request next) {
    return switch (next) {
      case Request.SetWatches _, Request.Proof _ -> false;
      case null ->
          connection.hasPinged()
              && (relisting.endsAtPing() || connection.attendedNanos() >= lease.timeoutNanos());
      default -> true;
    };
  }

  private void serve() {
    List<Call> run = runs.next(connection.waiting());
    List<Watch> asked = new ArrayList<>(0);
    run.forEach(call -> Watch.askedFor(call.request()).ifPresent(asked::add));
    var upkeep = Order.Upkeep.following(watches.follow(asked, Integer.MAX_VALUE));
    if (run.getFirst().request() instanceof Request.Write) {
      submit(run, upkeep, done -> collect(run, done));
    } else if (upkeep.follow().isEmpty()) {
      read(run, Reader.FRESH, !asked.isEmpty());
    } else {
      // The follow depends on no node, so no writer can starve it. Its version is a fresh one.
      submit(List.of(), upkeep, done -> read(run, done.version(), false));
    }
  }

  /** A read that only arms watches again is most likely the answer to an event. */
  private void read(List<Call> run, long version, boolean rearms) {
    Function<Snapshot, List<Reply>> look =
        snapshot -> Runs.read(run, new Caller(id, credentials()), snapshot);
    BiConsumer<List<Reply>, Sessions.View> then =
        (replies, _) -> replies.forEach(reply -> answer(cursor, reply));
    if (rearms) {
      observeInHerd(version, look, then);
    } else {
      observe(version, news(false), look, then);
    }
  }

  /** Answers the calls of the job that has just happened, from its receipt. */
  private void collect(List<Call> run, Answer done) {
    var news = news(true);
    observe(
        done.version(),
        news,
        snapshot -> {
          Corrections.prefetch(run, done.readVersion(), snapshot);
          Receipt receipt = snapshot.get(news).receipt();
          return receipt.covers(lastJob())
              ? Corrections.apply(run, receipt, snapshot)
              : Optional.<List<Reply>>empty();
        },
        (replies, view) -> {
          Invariant.check(view.receipt().covers(lastJob()), "a job that is done has a receipt");
          if (replies.isEmpty()) {
            // This server was away for too long to say. The client knows what a lost link means.
            access.meters().counter("signalbox.replies.forgotten").increment();
            connection.close();
            return;
          }
          runs.noteWritten(run.size(), replies.get().size());
          long zxid = view.receipt().firstZxid();
          for (Reply reply : replies.get()) {
            answer(zxid++, reply);
          }
        });
  }

  private void answer(long zxid, Reply reply) {
    watches.deliver(zxid, connection::tell);
    Request request = connection.nextCall().request();
    if (reply.isOk() || (reply.error() == ErrorCode.NO_NODE && request instanceof Request.Exists)) {
      Watch.askedFor(request).ifPresent(watch -> watches.arm(watch, zxid));
    }
    connection.answer(zxid, reply);
  }

  private void relist(Request.SetWatches piece) {
    relisting.keepWaiting(connection.nextCall().xid());
    postponeUpkeep();
    List<Watch> unknown = watches.follow(Relisting.watchesOf(piece), MAX_UPKEEP_PATH_CHARS);
    if (!unknown.isEmpty()) {
      submit(
          List.of(),
          Order.Upkeep.following(unknown),
          _ -> {
            if (connection.isOpen()) {
              relist(piece);
            }
          });
      return;
    }
    observe(
        Reader.FRESH,
        news(false),
        snapshot -> Relisting.examine(piece, id, snapshot),
        (findings, _) -> {
          relisting.accept(findings);
          watches.deliver(cursor, connection::tell);
          // A zxid here would tell the client that it has had the later pieces' events too.
          connection.answer(0, Reply.EMPTY);
        });
  }

  /**
   * Drops what the client no longer needs. Even if its latest frames were held up, it has been
   * sending for a whole timeout since the last upkeep. So it has what was sent before that: without
   * it, it would have hung up by now.
   */
  private boolean beginUpkeep() {
    if (relisting.isOpen()) {
      return false;
    }
    for (Connection.Waiting waiting : connection.waiting()) {
      if (waiting.call().request() instanceof Request.SetWatches) {
        postponeUpkeep();
        return false;
      }
    }
    List<Watch> unused = watches.dropUnused();
    long trimThrough = deliveredAtUpkeep;
    upkeepNanos = connection.attendedNanos();
    deliveredAtUpkeep = logHasGrown ? cursor : 0;
    logHasGrown = false;
    lease.noteReceived(sharedAtUpkeep);
    // An idle session's cursor stands still, though the shared log has had nothing for it.
    sharedAtUpkeep = watches.hasUndelivered() ? cursor : Math.max(cursor, sharedLog.tail());
    if (unused.isEmpty() && trimThrough == 0) {
      return false;
    }
    access.meters().counter("signalbox.sessions.upkeeps").increment();
    drop(unused, trimThrough);
    return true;
  }

  /** Go's list may wait long behind its requests, and until it ends no follow is known unused. */
  private void postponeUpkeep() {
    upkeepNanos = connection.attendedNanos();
  }

  /** Takes as many jobs as it needs: a busy session may leave more than one can drop. */
  private void drop(List<Watch> unused, long trimThrough) {
    int count = 0;
    for (int chars = 0; count < unused.size() && chars < MAX_UPKEEP_PATH_CHARS; count++) {
      chars += unused.get(count).path().length();
    }
    List<Watch> rest = unused.subList(count, unused.size());
    submit(
        List.of(),
        new Order.Upkeep(List.of(), unused.subList(0, count), trimThrough),
        done -> {
          if (rest.isEmpty()) {
            collect(List.of(), done);
          } else if (connection.isOpen()) {
            drop(rest, 0);
          }
        });
  }

  /** As in ZooKeeper, the reply waits until the ephemerals are gone. */
  private void close(Call call) {
    connection.part();
    stopListening();
    Ending.close(
        access,
        id,
        lease.epoch(),
        cursor,
        closed ->
            closed.ifPresentOrElse(
                version -> connection.closeWith(Frames.reply(call.xid(), version, Reply.EMPTY)),
                connection::close));
  }

  private void prove(Request.Proof proof) {
    Reply reply = connection.login().answer(proof);
    if (reply.isOk()) {
      connection.answer(0, reply);
      access.loop().execute(this::finishQuietly);
    } else {
      access.meters().counter("signalbox.auth.failed").increment();
      dismissAndHangUp(reply.error());
    }
  }

  private Credentials credentials() {
    return connection.login().credentials();
  }

  /** Answers a call that needs nothing of the store. */
  private void dismiss(ErrorCode error) {
    connection.answer(0, Reply.refusal(error));
    access.loop().execute(this::finishQuietly);
  }

  private void dismissAndHangUp(ErrorCode error) {
    dismiss(error);
    connection.closeAfterQueued();
  }

  private void submit(List<Call> calls, Order.Upkeep upkeep, Consumer<Answer> done) {
    jobs++;
    router.submit(
        new Order(lastJob(), credentials(), cursor, calls, upkeep), connection::isOpen, done);
  }

  private JobId lastJob() {
    return new JobId(id, lease.epoch(), jobs);
  }

  private Part<Sessions.View> news(boolean withReceipt) {
    return access.tables().sessions().news(id, cursor, withReceipt);
  }

  /** Ends a step, by looking at the given version or a later one. */
  private <T> void observe(
      long version,
      Part<Sessions.View> news,
      Function<Snapshot, T> look,
      BiConsumer<T, Sessions.View> then) {

    access.reader().read(version, connection::isOpen, sight(news, look), concluding(then));
  }

  private <T> void observeInHerd(
      long version, Function<Snapshot, T> look, BiConsumer<T, Sessions.View> then) {
    access
        .reader()
        .readInHerd(version, connection::isOpen, sight(news(false), look), concluding(then));
  }

  private static <T> Function<Snapshot, Sight<T>> sight(
      Part<Sessions.View> news, Function<Snapshot, T> look) {
    return snapshot -> new Sight<>(snapshot.version(), snapshot.get(news), look.apply(snapshot));
  }

  private <T> Consumer<Sight<T>> concluding(BiConsumer<T, Sessions.View> then) {
    return sight -> {
      if (watches.isEmpty()) {
        conclude(sight, then);
      } else {
        sharedLog.whenThrough(sight.version, () -> conclude(sight, then));
      }
    };
  }

  private <T> void conclude(Sight<T> sight, BiConsumer<T, Sessions.View> then) {
    if (!connection.isOpen() || !sight.view.state().admits(lease.epoch())) {
      // It will reconnect, and be told the truth by the handshake.
      connection.close();
      return;
    }
    Invariant.check(sight.version >= cursor, "a session's versions never fall");
    cursor = sight.version;
    bellValue = sight.view.bell();
    logHasGrown |= !sight.view.log().isEmpty();
    sight.view.log().forEach(watches::add);
    then.accept(sight.seen, sight.view);
    listen();
    finishStep();
  }

  private void finishStep() {
    watches.deliver(cursor, connection::tell);
    finishQuietly();
  }

  private void finishQuietly() {
    stepping = false;
    connection.flush();
  }

  private void deliverBacklog() {
    if (!stepping) {
      finishStep();
    }
  }

  private void listen() {
    if (bell == null && rangAt <= cursor && connection.isServing()) {
      bell = access.store().watch(Logs.bell(id), bellValue, cursor, this::onBell);
    }
  }

  private void stopListening() {
    watches.close();
    if (bell != null) {
      bell.cancel();
      bell = null;
    }
  }

  private void onBell(long version) {
    bell = null;
    rangAt = Math.max(rangAt, version);
    listen();
    advance();
  }
}
