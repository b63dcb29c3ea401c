package io.signalbox.layer.job;

import io.signalbox.layer.access.Access;
import io.signalbox.layer.data.Bulletin;
import io.signalbox.layer.data.Hashes;
import io.signalbox.runtime.Courier;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One serving loop's way to the <i>owning</i> loops, which do the jobs whose homes this server
 * owns. They serve no client, because a home goes no faster than its one loop.
 */
public final class Workshop {
  private record Bench(Access owner, Executor there, Executor back) {}

  private final Access asker;
  private final List<Bench> benches;

  public Workshop(Access asker, List<Access> owners) {
    this.asker = asker;
    this.benches =
        owners.stream()
            .map(
                owner ->
                    new Bench(
                        owner,
                        new Courier(asker.loop(), owner.loop()),
                        new Courier(owner.loop(), asker.loop())))
            .toList();
  }

  /** The answer comes on the asker's loop. */
  void execute(Order order, String home, Bulletin bulletin, Consumer<Answer> answer) {
    Bench bench = benches.get(Math.floorMod(Hashes.mix(home.hashCode()), benches.size()));
    Consumer<Answer> handBack = said -> bench.back.execute(() -> answer.accept(said));
    Job job = new Job(bench.owner, order, home, bulletin, handBack);
    OptionalLong recent = asker.committer().recentVersion();
    bench.there.execute(
        () -> {
          // An owner that has been idle would otherwise have to ask the store for one.
          recent.ifPresent(bench.owner.committer()::learn);
          job.submit();
        });
  }
}
