package io.signalbox.server.flow;
import io.signalbox.fakes.Simulation; import io.signalbox.runtime.Loop; import java.time.*; import java.util.*;
public class Exp {
  Simulation sim = new Simulation(1); Loop loop = sim.newProcess().newLoop(); long lat, per, busy, served; Random r = new Random(1);
  class W extends Account { int waiting; boolean on;
    W(Accounts a) { super(a); }
    public long deadlineNanos() { return loop.nowNanos() + 60_000_000_000L; }
    protected void evict() {} protected void resume() {}
    void add() { waiting++; go(); }
    void go() { if (on || waiting == 0) return; on = true; int n = Math.min(waiting, 1 + r.nextInt(5)); if (tryWrite(n, n, n * 700)) commit(n); else awaitWrite(n, n, n * 700, this::commit); }
    void commit(int n) { busy = Math.max(busy, loop.nowNanos()) + n * per; long l = (long) (lat * (0.8 + 0.4 * r.nextDouble()) * (r.nextInt(15) == 0 ? 3 : 1));
      loop.schedule(Duration.ofNanos(l + busy - loop.nowNanos()), () -> { served += n; waiting -= n; on = false; finishWrite(); go(); }); }
  }
  List<W> ws = new ArrayList<>();
  void offer(int n) { for (int i = 0; i < n; i++) ws.get(r.nextInt(ws.size())).add(); loop.schedule(Duration.ofMillis(1), () -> offer(n)); }
  double run(int ms, int phase) { lat = ms * 1000000L; per = 25_000; busy = loop.nowNanos();
    for (int l = 0; l < 4; l++) { Scheduler s = new Scheduler(loop, () -> Instant.EPOCH.plusNanos(sim.nowNanos()), new CommitTime(), 128 << 20); Accounts a = new Accounts(s, s, 1 << 30, new io.micrometer.core.instrument.simple.SimpleMeterRegistry()); for (int i = 0; i < 2000; i++) ws.add(new W(a)); }
    offer(16); sim.runFor(Duration.ofMillis(12000 + phase)); busy = loop.nowNanos() + 8_000_000_000L; sim.runFor(Duration.ofSeconds(8)); long b = served; sim.runFor(Duration.ofSeconds(5)); return (served - b) / 2000.0; }
  public static void main(String[] a) { for (int ms : new int[] {5, 15, 40, 70, 120}) { StringBuilder s = new StringBuilder(ms + " ms:"); double t = 0; for (int p = 0; p < 9000; p += 1130) { double x = new Exp().run(ms, p); t += x; s.append(String.format(" %.0f", x)); } System.out.println(s + String.format("  mean %.1f", t / 8)); } }
}
