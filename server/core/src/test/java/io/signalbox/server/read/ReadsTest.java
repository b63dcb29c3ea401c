package io.signalbox.server.read;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.signalbox.contract.Store;
import io.signalbox.fakes.ModelStore;
import io.signalbox.fakes.Simulation;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Loop;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.config.ServerSettings;
import io.signalbox.server.flow.Account;
import io.signalbox.server.flow.Accounts;
import io.signalbox.server.quota.Reserve;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.txn.StoreContext;
import io.signalbox.server.txn.TailReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadsTest {
  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess().newLoop();
  private final Store store = new ModelStore(simulation).connect(loop);
  private final StoreContext context =
      StoreContext.of(
          loop,
          store,
          new TailReader(loop, store, 0),
          new Reserve(),
          () -> ServerSettings.DEFAULTS,
          Long.MAX_VALUE,
          () -> Instant.EPOCH,
          new SimpleMeterRegistry());
  private final Accounts accounts =
      new Accounts(context.scheduler(), context.scheduler(), 1 << 30, context.meters());
  private final Reads reads = new Reads(context, new HeavyReads(context));
  private final List<String> answered = new ArrayList<>();

  @Test
  void aHeldHerdHoldsUpNobodyElseAndGoesOnWhenItIsLetGo() {
    loop.execute(
        () -> {
          reads.holdHerd(true);
          start("/herd", true);
          start("/bystander", false);
        });
    simulation.runFor(ofSeconds(1));
    assertThat(answered).containsExactly("/bystander");

    loop.execute(() -> reads.holdHerd(false));
    simulation.runFor(ofSeconds(1));
    assertThat(answered).containsExactly("/bystander", "/herd");
  }

  @Test
  void aHerdIsLetInAPartAtATime() {
    loop.execute(
        () -> {
          for (int i = 0; i < 1000; i++) {
            start("/herd", true);
          }
          start("/bystander", false);
        });
    simulation.runFor(ofSeconds(1));

    assertThat(answered).hasSize(1001);
    assertThat(answered.indexOf("/bystander")).isEqualTo(192);
  }

  private void start(String path, boolean rearms) {
    reads.start(new Reader(path), ReadView.FRESH, rearms);
  }

  private final class Reader extends Account implements ReadStep {
    private final String path;

    Reader(String path) {
      super(ReadsTest.this.accounts);
      this.path = path;
    }

    @Override
    public Cursors cursors() {
      return Cursors.ofAConnection();
    }

    @Override
    public Account account() {
      return this;
    }

    @Override
    public List<Call> calls() {
      return List.of(new Call(1, new Request.Exists(path, false), 0, 0));
    }

    @Override
    public long session() {
      return 1;
    }

    @Override
    public Credentials credentials() {
      return Credentials.NONE;
    }

    @Override
    public void answered(long version, List<Reply> replies) {
      answered.add(path);
    }

    @Override
    public void keepFirst(int count) {}

    @Override
    public long deadlineNanos() {
      return Long.MAX_VALUE;
    }

    @Override
    protected void evict() {}

    @Override
    protected void resume() {}
  }
}
