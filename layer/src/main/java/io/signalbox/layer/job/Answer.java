package io.signalbox.layer.job;

import io.signalbox.layer.data.JobId;
import io.signalbox.layer.data.Receipt;
import io.signalbox.layer.data.Snapshot;

/**
 * What an owner says to an order.
 *
 * @param version shows the job done, or the marks that send it elsewhere
 * @param readVersion a guess at the one in the job's receipt, to save a round trip
 * @param home where the order's nodes are at home, or null if none of them is marked
 * @param receipt the job's, if it is at hand without a read, or null
 * @param briefDraft what completes the receipt in the store, if that turns out to be brief
 */
public record Answer(
    Kind kind, long version, long readVersion, String home, Receipt receipt, Receipt briefDraft) {
  Answer(Kind kind, long version, long readVersion, String home) {
    this(kind, version, readVersion, home, null, null);
  }

  Answer with(Receipt draft) {
    return new Answer(kind, version, readVersion, home, receipt, draft);
  }

  /** The receipt of a job that is done, at a version that shows it. It may miss. */
  public Receipt receiptOf(JobId job, Snapshot snapshot) {
    if (receipt != null) {
      return receipt;
    }
    Receipt stored = snapshot.get(snapshot.tables().sessions().entry(job.session())).receipt();
    return stored.covers(job) ? stored.completedFrom(briefDraft) : stored;
  }

  public enum Kind {
    /** The job has happened, or its connection is fenced and it never will. */
    DONE,
    /** It belongs at another home. */
    REDIRECTED,
    /** The owner could not get through to the store in time. */
    ABANDONED
  }

  static final Answer ABANDONED = new Answer(Kind.ABANDONED, 0, 0, null);
}
