package io.signalbox.server.watch;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.server.schema.events.Change;
import io.signalbox.server.schema.keys.Watch;
import java.util.List;
import java.util.function.LongConsumer;

/** What a {@link Watcher} needs of its session and its connection. */
public interface WatchClient extends ClientView {
  /**
   * From now on the session must consult its watcher, for as long as that {@linkplain
   * Watcher#isBusy is busy}. This only sets a flag.
   */
  void noteBusy();

  /** Sends what is queued, and lets the session go on, inside this call or later in the turn. */
  void wake();

  boolean isOpen();

  /** Its host's, without a port. */
  String address();

  /** Whether none of its calls is being served. */
  boolean isIdle();

  /** Raises the cursor of an idle session to a version that the watermark has reached. */
  void advanceTo(long version);

  /** Queues an event, if the client may read its node, and tells whether it may. */
  boolean tell(Change change);

  boolean maySee(Change change);

  /** Commits new subscriptions, and gives a version that includes them. */
  void subscribe(List<Watch> watches, LongConsumer done);

  /** Its session has ended or moved, or may have. The client will learn which by reconnecting. */
  void dismiss();

  /**
   * Closes its connection at once, since there is no room for the changes that it has yet to get.
   */
  void overrun();

  /** Whether its link has less than so much to send. If not, it is woken when that may change. */
  boolean hasSentAllBut(int bytes);

  /** Whether frames are held until a heartbeat has counted. */
  boolean awaitsLease();

  /** From now on its kernel keeps only about so much that its machine has no room for. */
  void limitKernelBuffer(int bytes);

  /** Makes the client reconnect, as a drain does. */
  void sendOn();

  /** How much of that its machine has taken, at least. It may cost a system call. */
  long takenBytes();

  void noteReceived(long zxid);

  /** Queues the reply to the oldest call, whatever events are waiting. */
  void answer(long zxid, Reply reply);

  /** Answers a waiting piece, after any older one that is, and not again in its turn. */
  void answerAhead(Call piece, long zxid);
}
