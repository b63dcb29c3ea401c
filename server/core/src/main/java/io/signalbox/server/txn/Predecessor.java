package io.signalbox.server.txn;

import io.signalbox.contract.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One of a session's requests, as the write that is pipelined behind it sees it. That write may
 * read and decide at once. It may be sent once it is sure to take effect later than this request,
 * and only if this request does.
 */
public class Predecessor {
  private Store.@Nullable Pending inFlight;
  private boolean isFinished;
  private @Nullable Consumer<Store.@Nullable Pending> successor;

  /** A transaction that executes the request is on its way to the store. */
  public final void sent(Store.Pending commit) {
    inFlight = commit;
    onSent();
    release();
  }

  protected void onSent() {}

  /** An attempt has lost to another writer. */
  public void conflicted() {}

  public final boolean isInFlight() {
    return inFlight != null;
  }

  /** That transaction has failed, or may have, so to depend on it would be in vain. */
  public final void retrying() {
    inFlight = null;
  }

  /** The request has taken effect, so whatever is sent from now on comes later. */
  public final void finished() {
    isFinished = true;
    inFlight = null;
    release();
  }

  /** Gives, perhaps inside this call or never, the commit to depend on, or null if none need be. */
  void whenClear(Consumer<Store.@Nullable Pending> send) {
    successor = send;
    release();
  }

  private void release() {
    if (successor != null && (isFinished || inFlight != null)) {
      Consumer<Store.@Nullable Pending> send = successor;
      successor = null;
      send.accept(inFlight);
    }
  }
}
