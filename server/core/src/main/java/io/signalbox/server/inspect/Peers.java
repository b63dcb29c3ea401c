package io.signalbox.server.inspect;

import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.schema.Member;
import java.util.List;
import java.util.function.Consumer;

/** What a server asks the others when it cannot ask the store. */
public final class Peers {
  private Peers() {}

  /** How many have answered, and whether any of those can serve. */
  public record Census(int answered, boolean anyServes) {}

  /** Calls back on the loop, within a few seconds. */
  @SuppressWarnings("FutureReturnValueIgnored") // Asking never fails, and the caller runs apart.
  public static void ask(Loop loop, Network network, List<Member> members, Consumer<Census> done) {
    new Servers(loop, network)
        .askForReports(members)
        .thenAccept(
            replies -> {
              boolean anyServes =
                  replies.byServer().values().stream()
                      .map(Inquiry.Reply::givenReport)
                      .anyMatch(it -> it.state() == ServerReport.State.SERVING);
              // A future would swallow whatever the caller throws.
              loop.execute(() -> done.accept(new Census(replies.byServer().size(), anyServes)));
            });
  }
}
