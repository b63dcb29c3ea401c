package io.signalbox.server.expiry;

import io.signalbox.contract.Outcome;
import io.signalbox.contract.Store;
import io.signalbox.runtime.Invariant;
import io.signalbox.server.audit.AuditEvent;
import io.signalbox.server.audit.Doubts;
import io.signalbox.server.flow.CommitTime;
import io.signalbox.server.flow.Lane;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.tree.AclRaces;
import io.signalbox.server.tree.DeleteEphemeral;
import io.signalbox.server.tree.TreeTransaction;
import io.signalbox.server.tree.Wants;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.UnitOfWork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the ephemerals of a session that has ended, several bounded steps at a time. It can get
 * no new ones, and each delete checks its node's owner, so the steps need not wait for each other.
 *
 * <p>It begins as soon as the commit that ends the session is sent, so that slow disks take all the
 * steps in one round. Until that is known to have succeeded, each is a dependent commit.
 *
 * <p>It goes through the paths twice if some are long, and takes those last. They may be megabytes,
 * which no lock should wait for.
 */
final class EphemeralDeleter {
  /** Enough that the loop has a step to decide while others are at the store. */
  private static final int FEWEST_STEPS = 4;

  /**
   * A slow store gets as many more as keep up with a quick one, whose steps take 20 ms. A step of
   * long paths has only a dozen nodes. It is the scheduler that bounds their memory.
   */
  private static final int STEPS_A_SECOND = 200;

  private static final int MOST_STEPS = 256;

  private static final int MAX_SHORT_PATH = 500;

  /** What the ranges that are read for one delete weigh if they are all empty. */
  private static final int NODE_OVERHEAD_BYTES = 3000;

  /** It sorts after every character of a valid path. */
  private static final char LAST_CHARACTER = Character.MAX_VALUE;

  /**
   * No new watch can abort the second attempt at a step. What aborts the third too is somebody's
   * deleting the same nodes, and smaller steps are then the only way past it.
   */
  static final int MAX_ATTEMPTS_WHOLE = 3;

  private final StoreContext context;
  private final long session;
  private final AclRaces aclRaces;
  private final BooleanSupplier mayGiveWay;
  private final LongConsumer finished;
  private long version;
  private final String steppedThrough;
  private String listedThrough;
  private long listed;

  /** Not many more than the last step had room for, since the rest are listed again. */
  private int pageItems;

  /** Whether a page of paths is being read, or waits for room in the budget. */
  private boolean listing;

  private boolean listedAll;
  private boolean hasLongPaths;
  private boolean takesLongPaths;
  private int steps;
  private boolean hasConflicted;

  /** The termination's own step, until it is known to have committed. */
  private Store.@Nullable Pending ending;

  private boolean isCancelled;

  /**
   * @param ending the termination's own step. Say what comes of it, with {@link #confirm} or {@link
   *     #cancel}
   * @param version at which that step has read
   * @param stepped the nodes that it takes, which are the first
   * @param hasConflicted whether the termination has, so that the steps ignore watches from the
   *     start
   * @param finished gets a version that shows none of its ephemerals
   */
  EphemeralDeleter(
      StoreContext context,
      long session,
      Store.Pending ending,
      long version,
      List<String> stepped,
      boolean hasConflicted,
      AclRaces aclRaces,
      BooleanSupplier mayGiveWay,
      LongConsumer finished) {
    this.mayGiveWay = mayGiveWay;
    this.hasConflicted = hasConflicted;
    this.aclRaces = aclRaces;
    this.context = context;
    this.session = session;
    this.version = version;
    this.finished = finished;
    this.ending = ending;
    this.steppedThrough = stepped.isEmpty() ? "" : stepped.getLast();
    this.listedThrough = steppedThrough;
    noteListed(stepped.size());
  }

  /** The termination's own step has committed, as the version shows. */
  void confirm(long committed) {
    ending = null;
    version = Math.max(version, committed);
    advance();
  }

  /** It has failed, or may have. Steps under way commit only if it has not, and no more begin. */
  void cancel() {
    isCancelled = true;
  }

  /** As many of the first paths as one transaction should carry. */
  static List<String> fitting(List<String> paths, StoreContext context) {
    int maxBytes = context.settings().tuning().groupCommitBytes();
    int count = 0;
    for (long bytes = 0; count < paths.size() && bytes < maxBytes; count++) {
      bytes += TreeTransaction.weightBytes(paths.get(count));
    }
    return paths.subList(0, count);
  }

  /**
   * Asks for what it takes to delete the first of the nodes, and tells how many of them that is. It
   * is fewer than all only if ACLs or parents turn out to take more than the step has room for.
   *
   * @param reserved how many nodes the step has had room reserved for
   */
  static int prefetch(List<String> paths, int reserved, Wants wants, StoreContext context) {
    long bytes = Math.min(maxNodeBytes(reserved, context), context.scheduler().budgetBytes());
    long allowance = ReadView.weightOf(bytes, 0) + (long) reserved * NODE_OVERHEAD_BYTES;
    for (int count = paths.size(); ; count /= 2) {
      List<String> first = paths.subList(0, count);
      Function<ReadView, Integer> look =
          _ -> {
            first.forEach(path -> new DeleteEphemeral(path).prefetch(wants));
            return first.size();
          };
      if (count <= 1) {
        return look.apply(wants.view());
      } else if (!wants.view().weigh(allowance, look).isOverweight()) {
        return count;
      }
    }
  }

  /** What the nodes of one step may take to read. */
  static long maxNodeBytes(int count, StoreContext context) {
    long pathBytes = (long) count * TreeTransaction.MAX_WEIGHT_BYTES;
    return (long) count * Nodes.MAX_INLINE_BYTES
        + Math.min(pathBytes, context.settings().tuning().groupCommitBytes());
  }

  /** Deletes those of the nodes that the session still owns, and tells which those were. */
  static AuditEvent.EphemeralsDeleted delete(
      List<String> paths, long session, TreeTransaction txn) {
    List<String> deleted = new ArrayList<>(paths.size());
    for (String path : paths) {
      if (new DeleteEphemeral(path).apply(txn, session)) {
        deleted.add(path);
      }
    }
    return new AuditEvent.EphemeralsDeleted(session, deleted);
  }

  /** Whether somebody sets the ACLs of these ephemerals, which is rare. It may miss. */
  static boolean anyHasNewAcl(List<String> paths, ReadView view) {
    return paths.stream()
        .map(view::node)
        .anyMatch(it -> it.exists() && it.identity().aversion() != 0);
  }

  void advance() {
    if (isCancelled) {
      return;
    }
    if (listedAll && steps == 0 && ending == null) {
      finished.accept(version);
    } else if (!listedAll && !listing && steps < maxSteps()) {
      listing = true;
      var next = context.tables().nodes().ephemerals(session, listedThrough, pageItems);
      // It commits nothing, and is a unit of work only so that the budget for reads bounds it.
      submit(
          (long) pageItems * Paths.MAX_PATH_BYTES,
          UnitOfWork.transact(version, view -> view.get(next), (_, _) -> {}, this::onListed));
    }
  }

  private int maxSteps() {
    CommitTime commitTime = context.transactionRunner().commitTime();
    return commitTime.roomFor(STEPS_A_SECOND, FEWEST_STEPS, MOST_STEPS);
  }

  private void noteListed(int count) {
    listed += count;
    int stepItems = context.settings().tuning().terminationItems();
    pageItems = count == 0 ? stepItems : Math.min(2 * count, stepItems);
  }

  private void submit(long maxBytes, UnitOfWork work) {
    context.transactionRunner().submitWithin(Lane.MANY_NODES, listed, maxBytes, work);
  }

  private void onListed(List<String> paths, long readAt) {
    version = Math.max(version, readAt);
    hasLongPaths |= paths.stream().anyMatch(EphemeralDeleter::isLong);
    List<String> due = paths.stream().filter(path -> isLong(path) == takesLongPaths).toList();
    List<String> taken = List.copyOf(fitting(due, context));
    if (paths.isEmpty()) {
      listedAll = takesLongPaths || !hasLongPaths;
      takesLongPaths = true;
      listedThrough = steppedThrough;
    } else {
      String last = (taken.size() == due.size() ? paths : taken).getLast();
      boolean skips = isLong(last) && !takesLongPaths;
      listedThrough = skips ? last.substring(0, MAX_SHORT_PATH) + LAST_CHARACTER : last;
    }
    if (taken.isEmpty()) {
      listing = false;
      advance();
    } else {
      noteListed(taken.size() == due.size() ? paths.size() : taken.size());
      begin(new Step(taken, true));
    }
  }

  private static boolean isLong(String path) {
    return path.length() > MAX_SHORT_PATH;
  }

  private void begin(Step step) {
    steps++;
    context.meters().counter("signalbox.sessions.termination.steps").increment();
    submit(maxNodeBytes(step.paths.size(), context), step);
  }

  private final class Step implements UnitOfWork {
    private final AclRaces races = aclRaces.forNextStep();
    private final Doubts doubts = new Doubts();
    private final int reserved;
    private List<String> paths;
    private boolean holdsUpListing;
    private int attempts;
    private List<AuditEvent> deleted = List.of();

    Step(List<String> paths, boolean holdsUpListing) {
      this.paths = paths;
      this.reserved = paths.size();
      this.holdsUpListing = holdsUpListing;
    }

    @Override
    public long minVersion() {
      return version;
    }

    @Override
    public void prefetch(Wants wants) {
      if (isCancelled) {
        return;
      }
      if (holdsUpListing) {
        holdsUpListing = false;
        listing = false;
        advance();
      }
      if (++attempts > MAX_ATTEMPTS_WHOLE && paths.size() > 1) {
        shrink();
      }
      keepWhatFits(wants);
    }

    private void keepWhatFits(Wants wants) {
      int count = EphemeralDeleter.prefetch(paths, reserved, wants, context);
      while (paths.size() > count) {
        shrink();
      }
    }

    @Override
    public void apply(TreeTransaction txn) {
      deleted = List.of();
      if (isCancelled) {
        return;
      }
      long misses = txn.view().misses();
      if (txn.view().hasHadPartialPage() || txn.view().needsLoading()) {
        keepWhatFits(txn.wants());
      }
      if (txn.view().misses() != misses) {
        return;
      }
      if (hasConflicted) {
        txn.logForAllWatches();
      }
      if (!mayGiveWay() && anyHasNewAcl(paths, txn.view())) {
        races.takeNoRisk();
      }
      txn.raceAcls(races);
      txn.nextSlot();
      deleted = List.of(delete(paths, session, txn));
    }

    @Override
    public Store.@Nullable Pending follows() {
      return ending;
    }

    @Override
    public boolean mayGiveWay() {
      return mayGiveWay.getAsBoolean();
    }

    @Override
    public void putOff() {
      attempts--;
    }

    @Override
    public void failed(Outcome failure) {
      doubts.note(failure, deleted);
      hasConflicted |= failure == Outcome.Aborted.CONFLICT;
    }

    @Override
    public void shrink() {
      Invariant.check(paths.size() > 1, "one delete fits in a transaction");
      begin(new Step(paths.subList(paths.size() / 2, paths.size()), false));
      paths = paths.subList(0, paths.size() / 2);
    }

    @Override
    public void done(long committed) {
      version = Math.max(version, committed);
      doubts.settle(deleted, context.settings().audit());
      steps--;
      advance();
    }
  }
}
