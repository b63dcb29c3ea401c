package io.signalbox.history.check;

import io.signalbox.history.Entry;
import io.signalbox.protocol.OpCode;
import java.util.List;
import java.util.function.Consumer;

/**
 * Checks a history against every promise. Give it the entries in order, then ask once for the
 * verdict. It holds the whole history in memory.
 *
 * <p>It assumes that only the recorded clients touch the paths that they use, and that those paths
 * did not exist before. It models every kind of node and of watch. It is most exact if no two
 * writes carry the same data and the history ends by reading every node.
 */
public final class Checker implements Consumer<Entry> {
  private final Verdict verdict = new Verdict();
  private final Transcript transcript = new Transcript(verdict);
  private ChildCounters.Jump jump = new ChildCounters.Jump(0, 0);

  @Override
  public void accept(Entry entry) {
    transcript.add(entry);
  }

  /** Declares that the store was out during the fault of this name, so no session may have aged. */
  public void noteOutage(String fault) {
    transcript.outages.add(fault);
  }

  /**
   * Declares, before the first entry, that the fault of this name was an import as of the zxid. It
   * brought the sessions but not their watches. Until a session is back, those watches are owed
   * only what ZooKeeper gives at a reconnect.
   */
  public void noteImport(String fault, long zxid) {
    transcript.importFault = fault;
    transcript.importZxid = zxid;
  }

  /** Declares that the fault of this name was a change of stores, after which all ages anew. */
  public void noteCutOver(String fault) {
    transcript.cutOvers.add(fault);
  }

  /** Declares that a promotion after this zxid may have raised any count of children by so much. */
  public void notePromotion(long zxid, long names) {
    jump = new ChildCounters.Jump(zxid, names);
  }

  /**
   * Whether the history ends as a workload's should: once all was calm, a new session only read,
   * and then closed.
   */
  public boolean hasFinalRead() {
    return transcript.sessions().stream().anyMatch(this::madeFinalRead);
  }

  private boolean madeFinalRead(Session session) {
    List<Call> calls = session.connections.stream().flatMap(it -> it.calls.stream()).toList();
    return session.connections.getFirst().opened.nanos() > transcript.calmNanos
        && session.closeSentNanos != Session.NEVER
        && calls.stream().noneMatch(it -> it.request.isWrite())
        && calls.stream().anyMatch(it -> it.request.op() == OpCode.GET_CHILDREN2);
  }

  public Verdict verdict() {
    Timeline timeline = new Timeline(transcript);
    Excuses excuses = new Excuses(transcript);
    Lifetimes lifetimes = new Lifetimes(transcript, timeline, excuses, verdict);
    RealTime realTime = new RealTime(transcript, timeline, verdict);
    transcript.sessions().forEach(lifetimes::check);
    transcript.connections().forEach(new Pongs(verdict)::check);
    transcript.calls.forEach(realTime::checkFresh);
    new Service(transcript, excuses, verdict).check();
    new Locks(transcript, verdict).check();

    verdict.turnToTheTree();
    Writes writes = new Writes(transcript, timeline, verdict);
    Tree tree = new Tree(transcript, writes, verdict);
    Causes causes = new Causes(tree.doubts, lifetimes, verdict);
    for (Node node : tree.nodes()) {
      new Replay(node, tree.doubts, causes, lifetimes, verdict).run();
    }
    causes.findForEveryChange();
    new Reapings(tree, timeline, excuses, lifetimes, verdict).check();
    for (Node node : tree.nodes()) {
      new ChildCounters(node, jump, verdict).check();
    }
    new Refusals(transcript, tree, verdict).check();
    Guards guards = new Guards(transcript, tree, timeline, verdict);
    for (Session session : transcript.sessions()) {
      if (session.listedLateAfterAnImport) {
        verdict.count("sessions whose list came too late after an import");
      } else {
        new Deliveries(session, tree, guards, timeline, excuses, verdict).check();
      }
    }
    transcript.connections().forEach(new Gaps(transcript, tree, writes, guards, verdict)::check);
    realTime.checkRecovery();
    guards.check();
    return verdict;
  }
}
