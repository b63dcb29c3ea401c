package io.signalbox.server.expiry;

import static java.util.Objects.requireNonNull;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.audit.AuditEvent;
import io.signalbox.server.audit.Doubts;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.Tables;
import io.signalbox.server.schema.events.WatchTables;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.keys.RangeRead;
import io.signalbox.server.schema.keys.Watch;
import io.signalbox.server.schema.sessions.SessionState;
import io.signalbox.server.schema.sessions.Sessions;
import io.signalbox.server.tree.AclRaces;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a session, and then deletes its ephemerals, in as many bounded steps as that takes. Unless
 * its watches are few they are left to a {@link WatchRemoval}, so that no lock waits for them.
 *
 * <p>The first step changes the session's state for good, and conflicts with anything that would
 * have saved it. Each step decides afresh from the store and conflicts on all that it used. So any
 * number of terminations may race, or sleep for an hour between steps, and do no harm.
 *
 * <p>A new subscription conflicts with a delete, so any client could keep aborting a cleanup. After
 * its first conflict, a termination therefore {@linkplain TreeTransaction#logForAllWatches logs its
 * changes for every watch that could exist}. That depends on no subscription, and loses no event.
 */
public final class SessionTermination implements UnitOfWork {
  /** A step takes along the session's watches if they make it less than 1/64 larger. */
  private static final int WATCH_SHARE = 64;

  /** A step's first scan asks for only 1/64 of the ephemerals that it may remove. */
  private static final int FIRST_LOOK_SHARE = 64;

  /** If that scan does not reach the last ephemeral, the next is this many times longer. */
  private static final int LOOK_GROWTH = 4;

  /**
   * What a session's end counts as freeing, for its own rows. So a few locks go however full the
   * store is, however deep they lie and whoever watches them.
   */
  private static final int SESSION_BYTES = 2048;

  /** Giving way to a setACL may cost a lost race and a hold, before the commit that counts. */
  private static final int COMMITS_AFTER_GIVING_WAY = 3;

  /** And a session with many nodes needs so much more. */
  private static final Duration TIME_FOR_STEPS = Duration.ofMillis(1500);

  /**
   * With slower commits a small expiry can lose one race at most. It ignores watches from the
   * start, and holds its ACLs before it is due.
   */
  static final Duration NO_TIME_TO_RETRY = Duration.ofMillis(450);

  /** That logs more, so it is only for the first hundred or so of a crowd. */
  private static final int MAX_WARY_RANK = 300;

  /** It logs each node for each of its ancestors, so their depths must add up to no more. */
  private static final int MAX_WARY_LEVELS = 100;

  /** Decides whether a live session ends, and makes the transaction depend on why. */
  interface Cause {
    boolean ends(SessionState state, TreeTransaction txn);

    /** Whether to clear up after a session that is found to have ended already. */
    default boolean goesOn() {
      return true;
    }

    /** Runs the task once the last decision to end the session may take effect. */
    default void whenDue(Runnable task) {
      task.run();
    }

    /** Whether the cleanup would still be in time if it began so much later. */
    default boolean hasTimeFor(long nanos) {
      return true;
    }

    default boolean isExpiry() {
      return true;
    }
  }

  private enum Progress {
    SPARED,
    LOOK_FURTHER,
    UNFINISHED,
    FINISHED
  }

  private final StoreContext context;
  private final long session;
  private final Cause cause;
  private final Consumer<OptionalLong> ended;
  private final AclRaces aclRaces = new AclRaces();
  private long minVersion;
  private int stepItems;

  /** Most sessions own little, and a short look needs little of the budget for reads. */
  private int lookItems;

  private Lane lane = Lane.FEW_NODES;

  /** Hears once that there are many ephemerals. */
  private Runnable provedLarge = () -> {};

  /** The ephemerals that the latest attempt deletes. */
  private List<String> takenPaths = List.of();

  /** Deletes the rest, behind the attempt that is under way. */
  private @Nullable EphemeralDeleter deleter;

  private int rank;
  private int attempts;
  private boolean hasConflicted;
  private boolean isWary;

  /** Attempts that would end the live session, and are not known to have been aborted. */
  private int endingAttempts;

  /** If so, a conflict may have aborted only one copy of an attempt. */
  private boolean wasInDoubt;

  private @Nullable Progress progress;

  /** What the latest attempt does, for the audit log once it has committed. */
  private final List<AuditEvent> auditEvents = new ArrayList<>(2);

  private final Doubts doubts = new Doubts();

  private SessionTermination(
      StoreContext context,
      long session,
      long minVersion,
      Cause cause,
      Consumer<OptionalLong> ended) {
    this.context = context;
    this.stepItems = context.settings().tuning().terminationItems();
    this.lookItems = fewItems();
    this.session = session;
    this.minVersion = minVersion;
    this.cause = cause;
    this.ended = ended;
  }

  /**
   * Closes a session at the request of the connection that has the given epoch.
   *
   * @param closed gets a version that shows no ephemeral, or nothing if that connection was too
   *     late
   */
  public static void close(
      StoreContext context,
      long session,
      long epoch,
      long minVersion,
      Consumer<OptionalLong> closed) {
    Cause request =
        new Cause() {
          private boolean inTime;

          @Override
          public boolean ends(SessionState state, TreeTransaction txn) {
            inTime = state.admits(epoch);
            return inTime;
          }

          @Override
          public boolean goesOn() {
            return inTime;
          }

          @Override
          public boolean isExpiry() {
            return false;
          }
        };
    new SessionTermination(context, session, minVersion, request, closed).submit();
  }

  /** Deletes what is left of a session that an operator has ended, without waiting for expiry. */
  public static void clearUp(StoreContext context, long session, long minVersion) {
    new SessionTermination(context, session, minVersion, (_, _) -> false, _ -> {}).submit();
  }

  /**
   * Expires a session, if the store still shows no heartbeat for its whole timeout.
   *
   * @param seemsEmpty whether it owned no node when last seen, which decides only who goes first
   * @param rank of sessions with few nodes, the lowest is the first to get the budget for reads
   * @param provedLarge hears if it has so many ephemerals that it now gives way to other sessions
   * @param expired gets nothing if the session was spared, or had been ended by another
   */
  static void expire(
      StoreContext context,
      Silence silence,
      long minVersion,
      boolean seemsEmpty,
      int rank,
      Runnable provedLarge,
      Consumer<OptionalLong> expired) {
    var termination =
        new SessionTermination(context, silence.session(), minVersion, silence, expired);
    termination.provedLarge = provedLarge;
    termination.rank = rank;
    termination.isWary =
        rank <= MAX_WARY_RANK
            && context.transactionRunner().commitTime().nanos() > NO_TIME_TO_RETRY.toNanos();
    if (seemsEmpty) {
      termination.lane = Lane.NO_NODES;
      termination.lookItems = 1;
    }
    termination.submit();
  }

  private void submit() {
    long listBytes = (long) (lookItems + maxWatches()) * Paths.MAX_PATH_BYTES;
    long maxBytes = listBytes + EphemeralDeleter.maxNodeBytes(lookItems, context);
    context
        .transactionRunner()
        .submitWithin(lane, lane == Lane.FEW_NODES ? rank : lookItems, maxBytes, this);
  }

  private int fewItems() {
    return Math.ceilDiv(stepItems, FIRST_LOOK_SHARE);
  }

  @Override
  public long minVersion() {
    return minVersion;
  }

  @Override
  public void prefetch(Wants wants) {
    attempts++;
    Tables tables = wants.tables();
    wants.view().want(tables.sessions().outline(session));
    wants.view().want(tables.expiry().heartbeat(session));
    wants.view().want(firstEphemerals());
    wants.view().want(tables.watchTables().subscriptions(session, maxWatches()));
  }

  @Override
  public void apply(TreeTransaction txn) {
    Tables tables = txn.tables();
    auditEvents.clear();
    takenPaths = List.of();
    long misses = txn.view().misses();
    Sessions.Entry entry = txn.view().get(tables.sessions().outline(session));
    SessionState state = entry.state();
    if (txn.view().misses() != misses
        || !(state.live() ? cause.ends(state, txn) : cause.goesOn())) {
      progress = Progress.SPARED;
      return;
    }
    if (couldTakeMore(txn)) {
      progress = Progress.LOOK_FURTHER;
      return;
    }
    minVersion = txn.view().version();
    tables.sessions().dependOnEntry(session, txn.builder());
    if (state.live() || !entry.receipts().isEmpty()) {
      // An operator may have ended it, whose fence names no receipts.
      tables.feeds().fence(session, entry, txn.builder());
    }
    if (state.live()) {
      auditEvents.add(new AuditEvent.Ended(session, cause.isExpiry()));
    }
    boolean takesNoRisk = isWary && isCheapToLog(txn.view().get(firstEphemerals()));
    if (hasConflicted || takesNoRisk) {
      txn.logForAllWatches();
    }
    if (takesNoRisk) {
      aclRaces.holdInAdvance();
    }

    txn.raceAcls(aclRaces);
    txn.nextSlot();
    txn.builder().free(state.live() ? SESSION_BYTES : 0);
    for (var heartbeat : txn.view().get(tables.expiry().heartbeat(session))) {
      tables.expiry().forgetOwnRows(heartbeat, txn.builder());
    }
    boolean ownsNothing = removeEphemerals(txn);
    progress = ownsNothing ? Progress.FINISHED : Progress.UNFINISHED;

    if (!ownsNothing && !mayGiveWay()) {
      // More steps follow, and there is no time to lose two races first.
      aclRaces.takeNoRisk();
    }
    List<Watch> watches =
        txn.view().get(tables.watchTables().subscriptions(session, maxWatches())).stream()
            .map(WatchTables.Subscription::watch)
            .toList();
    if (ownsNothing && watches.size() < maxWatches()) {
      WatchRemoval.removeLast(session, watches, txn);
      return;
    }
    // At every step, so that terminations that race take turns.
    tables.sessions().write(session, state.ended(), txn.builder());
    if (ownsNothing) {
      tables.expiry().noteOnlyWatches(session, txn.builder());
    } else if (state.live()) {
      // Due almost at once, so that an expirer takes over if this server dies.
      tables.expiry().writeHeartbeat(session, 0, Long.MAX_VALUE, txn.builder());
    }
  }

  private RangeRead<List<String>> firstEphemerals() {
    return context.tables().nodes().ephemerals(session, "", lookItems);
  }

  private boolean couldTakeMore(TreeTransaction txn) {
    List<String> paths = txn.view().get(firstEphemerals());
    return lookItems < stepItems && EphemeralDeleter.fitting(paths, context).size() == lookItems;
  }

  private boolean isCheapToLog(List<String> paths) {
    return paths.size() < lookItems
        && paths.stream().flatMapToInt(String::chars).filter(it -> it == '/').count()
            <= MAX_WARY_LEVELS;
  }

  private int maxWatches() {
    return Math.max(2, stepItems / WATCH_SHARE);
  }

  /** Removes as many as fit in one step, and tells whether that was all. */
  private boolean removeEphemerals(TreeTransaction txn) {
    ReadView view = txn.view();
    List<String> paths = view.get(firstEphemerals());
    if (attempts > EphemeralDeleter.MAX_ATTEMPTS_WHOLE) {
      // Somebody keeps deleting them first, or the store has no room for their events. An
      // EphemeralDeleter can separate those at fault from the rest.
      return paths.isEmpty();
    }
    List<String> taken = EphemeralDeleter.fitting(paths, context);
    long misses = view.misses();
    taken = taken.subList(0, EphemeralDeleter.prefetch(taken, lookItems, txn.wants(), context));
    boolean isAll = taken.size() == paths.size() && paths.size() < lookItems;
    // All further steps wait for this one, so it enters no race that there is no time to lose.
    if (view.misses() == misses
        && (isAll || mayGiveWay() || !EphemeralDeleter.anyHasNewAcl(taken, view))) {
      auditEvents.add(EphemeralDeleter.delete(taken, session, txn));
      takenPaths = taken;
    }
    return isAll;
  }

  @Override
  public void whenDue(Runnable send) {
    if (endsSession()) {
      cause.whenDue(send);
    } else {
      send.run();
    }
  }

  @Override
  public void sent(Store.Pending commit) {
    endingAttempts += endsSession() ? 1 : 0;
    if (progress == Progress.UNFINISHED) {
      giveWay();
      deleter =
          new EphemeralDeleter(
              context,
              session,
              commit,
              minVersion,
              takenPaths,
              hasConflicted,
              aclRaces,
              this::mayGiveWay,
              this::goOn);
      deleter.advance();
    }
  }

  @Override
  public void failed(Outcome failure) {
    doubts.note(failure, auditEvents);
    if (deleter != null) {
      deleter.cancel();
      deleter = null;
    }
    wasInDoubt |= failure instanceof Outcome.Unknown;
    if (failure == Outcome.Aborted.CONFLICT) {
      hasConflicted = true;
      endingAttempts -= endsSession() && !wasInDoubt ? 1 : 0;
    }
  }

  @Override
  public boolean mayGiveWay() {
    long nanos = COMMITS_AFTER_GIVING_WAY * context.transactionRunner().commitTime().nanos();
    return cause.hasTimeFor(nanos + (lane == Lane.MANY_NODES ? TIME_FOR_STEPS.toNanos() : 0));
  }

  @Override
  public void putOff() {
    attempts--;
  }

  private boolean endsSession() {
    return auditEvents.stream().anyMatch(AuditEvent.Ended.class::isInstance);
  }

  @Override
  public void shrink() {
    Invariant.check(stepItems > 1, "one delete fits in a transaction");
    stepItems /= 2;
    lookItems = Math.min(lookItems, stepItems);
  }

  @Override
  public void done(long version) {
    doubts.settle(auditEvents, context.settings().audit());
    switch (requireNonNull(progress)) {
      case SPARED -> ended.accept(OptionalLong.empty());
      case LOOK_FURTHER -> lookFurther();
      case FINISHED ->
          ended.accept(
              endingAttempts > 0 || !cause.isExpiry()
                  ? OptionalLong.of(version)
                  : OptionalLong.empty());
      case UNFINISHED -> requireNonNull(deleter).confirm(version);
    }
  }

  private void lookFurther() {
    if (lookItems < fewItems()) {
      lookItems = fewItems();
      lane = Lane.FEW_NODES;
    } else {
      lookItems = Math.min(stepItems, lookItems * LOOK_GROWTH);
      giveWay();
    }
    // A look that was too short is not an attempt that failed.
    attempts--;
    submit();
  }

  private void giveWay() {
    lane = Lane.MANY_NODES;
    Runnable listener = provedLarge;
    provedLarge = () -> {};
    listener.run();
  }

  private void goOn(long version) {
    deleter = null;
    minVersion = version;
    lookItems = 1;
    submit();
  }
}
