package io.signalbox.server.inspect;

import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.schema.Member;
import java.util.List;
import java.util.function.Consumer;

/** What a server asks the others when it cannot ask the store. */
public final class Peers {
  private Peers() {}

  /**
   * Tells, on the loop and within a few seconds, whether the caller and those that answer are most
   * of the servers, and none of them can serve.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Asking never fails, and the caller runs apart.
  public static void askIfAllAreOut(
      Loop loop, Network network, List<Member> members, Consumer<Boolean> done) {
    new Servers(loop, network)
        .askForReports(members)
        .thenAccept(
            replies -> {
              boolean allOut =
                  2 * (replies.byServer().size() + 1) > members.size() + 1
                      && replies.byServer().values().stream()
                          .map(Inquiry.Reply::givenReport)
                          .noneMatch(it -> it.state() == ServerReport.State.SERVING);
              // A future would swallow whatever the caller throws.
              loop.execute(() -> done.accept(allOut));
            });
  }
}
