package io.signalbox.layer.data;

import io.signalbox.wire.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * What came of a job. It is written by the job's own transaction, so it is there exactly if the job
 * happened, and a server that never heard the outcome can still answer its client.
 *
 * @param replies to the job's first requests; the rest were not executed. It is null in a brief
 *     receipt, whose origin has kept the draft
 * @param readVersion that of the job's transaction
 * @param firstStamp that of the job's transaction
 * @param firstZxid that of the first reply; the others count up from it
 * @param big whether it takes more than one key
 */
public record Receipt(
    long epoch,
    long sequence,
    long readVersion,
    long firstStamp,
    long firstZxid,
    List<Reply> replies,
    boolean big) {
  public static final Receipt NONE = new Receipt(0, 0, 0, 0, 0, List.of(), false);

  /** Fills in the zxids of a receipt as it was drafted, whose stamps count from zero. */
  public Receipt committedAt(long stamp) {
    List<Reply> stamped = new ArrayList<>(replies.size());
    for (Reply reply : replies) {
      stamped.add(reply.mapZxids(zxid -> zxid < 0 ? stamp + Stamps.slot(zxid) : zxid));
    }
    return new Receipt(epoch, sequence, readVersion, stamp, stamp + firstZxid, stamped, big);
  }

  /** This receipt with all that it leaves out, given the draft of the job's only brief one. */
  public Receipt completedFrom(Receipt draft) {
    return replies == null ? draft.committedAt(firstStamp) : this;
  }

  /** Whether the job has happened, given that its epoch is still the session's. */
  public boolean covers(JobId job) {
    return epoch == job.epoch() && sequence >= job.sequence();
  }
}
