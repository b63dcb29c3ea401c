package io.signalbox.layer.job;

import io.signalbox.layer.access.Access;
import io.signalbox.layer.data.Bulletin;
import io.signalbox.layer.data.Hashes;
import io.signalbox.runtime.Loop;
import java.util.List;
import java.util.function.Consumer;

/** Does the jobs whose homes this server owns, each home on one of its loops. Any loop may ask. */
public final class Workshop {
  private final List<Access> benches;

  public Workshop(List<Access> loops) {
    this.benches = List.copyOf(loops);
  }

  /** The answer comes on the asker's loop. */
  void execute(Order order, String home, Bulletin bulletin, Loop asker, Consumer<Answer> answer) {
    Access owner = benches.get(Math.floorMod(Hashes.mix(home.hashCode()), benches.size()));
    Consumer<Answer> handBack = said -> asker.execute(() -> answer.accept(said));
    owner.loop().execute(() -> new Job(owner, order, home, bulletin, handBack).submit());
  }
}
