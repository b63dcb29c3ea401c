package io.signalbox.server.resume;

import static java.util.Objects.requireNonNull;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.runtime.Loop;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.limits.WatchBudget;
import io.signalbox.server.resume.Effect.Action;
import io.signalbox.server.resume.Input.Signal;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.txn.ReadRunner;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.watch.FeedReader;
import io.signalbox.server.watch.LogReader;
import io.signalbox.server.watch.RestoringTurn;
import io.signalbox.server.watch.SessionIdentity;
import io.signalbox.server.watch.SpentWatchesKeeper;
import io.signalbox.server.watch.SubscriptionReader;
import io.signalbox.server.watch.WatchClient;
import io.signalbox.server.watch.Watcher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A watcher that takes over from its session's last connection, and leaves notes for the next. It
 * does all the I/O of its {@link Resume}, and makes none of the decisions.
 */
public final class ResumingWatcher extends Watcher {
  private final SpentWatchesKeeper notes = new SpentWatchesKeeper(this);
  private final Resume resume;
  private final RestoringTurn turn;

  /** Of the last page of the logs. */
  private int replayedRows;

  private @Nullable SubscriptionReader loader;
  private Loop.Timer nextReading = () -> {};
  private Loop.Timer nextWaking = () -> {};

  public ResumingWatcher(
      StoreContext context,
      FeedReader feedReader,
      WatchBudget budget,
      WatchClient client,
      SessionIdentity identity) {
    super(context, feedReader, budget, client, identity);
    this.turn = new RestoringTurn(context);
    this.resume =
        new Resume(watches, client, identity, context.settings().tuning(), this::newReplay);
  }

  private Replay newReplay() {
    var replayed = context.meters().counter("signalbox.changes.replayed");
    return new Replay(new LogReader(context, identity.session()), watches, retention(), replayed);
  }

  /** Gives the machine an input, and returns the effects, which have been carried out. */
  private List<Effect> apply(Input input) {
    if (!client.isOpen()) {
      return List.of();
    }
    var effects = resume.accept(input, context.loop().nowNanos(), context.tail().watermark());
    effects.forEach(this::perform);
    if (!isResuming()) {
      leaveReplays();
    }
    return effects;
  }

  private void perform(Effect effect) {
    Loop loop = context.loop();
    switch (effect) {
      case Action.LOAD_MORE ->
          turn.awaitToReadOn(watches.all().size(), requireNonNull(loader)::readOn);
      case Effect.Redirect it -> {
        loader = null;
        turn.resize(it.subscriptions().size());
        redirect(
            it.subscriptions(),
            it.trimmedZxid(),
            it.version(),
            through -> apply(new Input.Redirected(it, through)));
      }
      case Effect.ReadLog asked -> turn.awaitToReplay(replayedRows, () -> readLog(asked));
      case Effect.Reach(long zxid) -> context.tail().whenReached(zxid, this::endStepAtWatermark);
      case Effect.Subscribe it ->
          client.subscribe(it.watches(), version -> apply(new Input.Subscribed(it, version)));
      case Effect.ReadNodes it -> readNodes(it);
      case Action.READ_NOTES -> notes.read(left -> apply(new Input.Notes(left)));
      case Effect.ReadNotesAfter(var pause) ->
          nextReading = loop.schedule(pause, () -> apply(Signal.TIME_TO_READ_NOTES));
      case Effect.NoteCutList(long zxid) ->
          notes.noteCutList(zxid, () -> apply(Signal.CUT_LIST_NOTED));
      case Effect.HangUpAt(var piece) -> notes.noteUnanswered(piece, this::giveUp);
      case Action.NOTE_MATCHES_BY_XID -> notes.noteMatchesByXid();
      case Action.BEGIN_STEP -> beginStep(Step.RESTORING);
      case Action.FINISH_STEP -> finishStep();
      case Effect.EndStep(long version, var then) ->
          endStep(version, then == null ? () -> {} : () -> apply(then));
      case Effect.Later(var later) -> loop.execute(() -> perform(later));
      case Action.RELEASE_REPLIES -> releaseReplies();
      case Action.WAKE -> client.wake();
      case Effect.WakeAfter(var pause) -> {
        nextWaking.cancel();
        nextWaking = loop.schedule(pause, client::wake);
      }
      case Effect.Answer(long zxid) -> client.answer(zxid, Reply.EMPTY);
      case Effect.AnswerAhead(Call piece, long zxid) -> client.answerAhead(piece, zxid);
      case Action.NOTE_REPLAYED -> retention().noteReplayed();
      case Action.REFUSE_PIECE ->
          client.answer(watches.knownZxid(), Reply.refusal(ErrorCode.BAD_ARGUMENTS));
      case Action.DISMISS -> giveUp();
      case Effect.GiveUpSession(long version) -> giveUpSession(version);
    }
  }

  private void readLog(Effect.ReadLog asked) {
    List<Change> page = new ArrayList<>();
    Runnable done =
        () -> {
          replayedRows = page.size();
          if (watches.hasHadPersistent() && !isRedirecting()) {
            // Its replay may take any time, so each page has a turn of its own.
            turn.end();
          }
          apply(new Input.LogPage(asked.after(), page));
        };
    if (watches.hasHadPersistent() && client.isOpen()) {
      asked.log().limitPagesTo(joinReplays());
    }
    asked.log().readOn(client.cursor(), client::isOpen, page::add, done);
  }

  @Override
  protected void noteResting() {
    turn.end();
  }

  private void endStepAtWatermark() {
    long version = context.tail().watermark();
    endStep(version, () -> apply(new Input.Reached(version)));
  }

  private void readNodes(Effect.ReadNodes asked) {
    SetWatchesHandler handler = asked.handler();
    ReadRunner reader = context.readRunner();
    reader.readWithin(
        handler.allowanceBytes(),
        ReadRunner.FRESH,
        client::isOpen,
        handler::examine,
        page -> apply(new Input.Nodes(asked, page)));
  }

  @Override
  public void start(long version, Runnable enrolled) {
    notes.noteAttached(version);
    var reader = new SubscriptionReader(this, page -> apply(new Input.Loaded(page)));
    loader = reader;
    // A turn that is given at once begins first, so that both reads share a trip.
    boolean waits = identity.isResumed() && !turn.awaitToRestore(reader::readFirst);
    reader.begin(version, enrolled);
    if (waits) {
      // A few watches cost no more than their session's handshake did.
      reader.glance(Lane.ROWS_A_PIECE, turn::end);
    } else if (!identity.isResumed()) {
      reader.readFirst();
    }
  }

  @Override
  protected boolean isResuming() {
    return resume.state() != Resume.State.LIVE;
  }

  @Override
  protected boolean isPacedReplay() {
    return resume.replayUnderWay() instanceof Replay replay && replay.isPaced();
  }

  @Override
  public boolean isBusy() {
    return super.isBusy() || awaitsFirstCall();
  }

  private boolean awaitsFirstCall() {
    return client.answeredZxid() == 0 && notes.awaitsFirstCall();
  }

  @Override
  public boolean advance() {
    Signal woken = holdsUpReplies() ? Signal.HELD_UP : Signal.WOKEN;
    return (isResuming() && apply(woken).contains(Action.RELEASE_REPLIES))
        || super.advance()
        || (client.isIdle() ? resume.holdsUpNextCall() : resume.state() == Resume.State.REPLAYING);
  }

  @Override
  protected boolean takeTurn() {
    List<Effect> effects = isResuming() ? apply(Signal.TURN) : List.of();
    return effects.contains(Action.BEGIN_STEP)
        || effects.contains(Action.FINISH_STEP)
        || resume.awaitsNotes()
        || (awaitsFirstCall() && notes.beginToMark());
  }

  @Override
  public boolean serve(Call piece) {
    return !apply(new Input.Listing(piece)).contains(Action.REFUSE_PIECE);
  }

  @Override
  public void noteLogin() {
    apply(Signal.LOGIN);
  }

  @Override
  protected boolean leavesInLog(long firstZxid, long lastZxid, long sharedBytes) {
    return resume.replayUnderWay() instanceof Replay replay
        && replay.leavesInLog(firstZxid, lastZxid, sharedBytes);
  }

  @Override
  public long visit() {
    return Math.min(super.visit(), notes.visit());
  }

  @Override
  public void noteClosing() {
    nextReading.cancel();
    notes.close(false);
    super.noteClosing();
  }

  @Override
  public void close() {
    nextReading.cancel();
    nextWaking.cancel();
    turn.end();
    notes.close(true);
    super.close();
  }
}
