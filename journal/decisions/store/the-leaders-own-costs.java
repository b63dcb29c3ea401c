package io.signalbox.store.order;
import io.signalbox.runtime.Address;
import io.signalbox.store.layout.*;
import io.signalbox.store.protocol.*;
import java.nio.ByteBuffer;
import java.util.*;

/** The real Sequencer and Resolver on one thread, fed with bundles shaped like the main job's. No sockets. */
public final class LeaderBench {
  static final SplittableRandom random = new SplittableRandom(1);
  static long sink;
  static final java.lang.management.ThreadMXBean CLOCK = java.lang.management.ManagementFactory.getThreadMXBean();
  static double prop(String name, double d) { return Double.parseDouble(System.getProperty(name, "" + d)); }
  static int draw(double mean) { return (int) mean + (random.nextDouble() < mean % 1 ? 1 : 0); }
  static long mix(long z) { z = (z ^ z >>> 30) * 0xbf58476d1ce4e5b9L; z = (z ^ z >>> 27) * 0x94d049bb133111ebL; return z ^ z >>> 31; }
  static final double TOP = Math.pow(1e8 + .5, .1), LOW = Math.pow(.5, .1);
  static long zipf() { double x = LOW + random.nextDouble() * (TOP - LOW), x2 = x * x, x4 = x2 * x2; return Math.round(x4 * x4 * x2); }
  static void foot(ByteWriter out, long hash, int use) {
    long coarse = (hash >>> 28 << 4) | use;
    out.putInt((int) (coarse >> 8)).putByte((int) coarse).putByte(Math.max(1, (int) hash & 0xff));
  }
  public static void main(String[] all) {
    io.signalbox.netty.HugePages.askForHeap();
    Resolver resolver = new Resolver(1 << 18, 0);
    long period = 10;
    for (String one : all) {
      String[] a = one.split(",");
      run(resolver, Integer.parseInt(a[0]), Integer.parseInt(a[1]), Integer.parseInt(a[2]), Integer.parseInt(a[3]), a.length > 4 ? Double.parseDouble(a[4]) : 1, period += 10);
    }
  }
  /** share: what is kept of the written footprints that belong to no set of a znode. */
  static void run(Resolver resolver, int rate, int servers, int nodes, int lagMillis, double share, long period) {
    double reads = prop("reads", 9), depends = prop("depends", 4), written = prop("written", 8), counts = prop("counts", .9), perTxn = prop("perTxn", 4);
    int voters = nodes == 3 ? 0 : 3;
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < nodes + voters; i++) members.add(new Member(i, new Address("n" + i, 1), "", i >= voters, false));
    Layout layout = Planner.first(members, 3, 96);
    ReplicaSets sets = new ReplicaSets(layout);
    int groups = nodes / 3, steps = 1500, lag = lagMillis / 2;
    long round = Rounds.firstOfPeriod(period);
    Sequencer sequencer = new Sequencer(1, round, layout, resolver);
    ClientHandle caller = new ClientHandle() { public void send(Message.ToClient m) { throw new AssertionError(m); } public void settle(int c) {} };
    long[] roundAt = new long[steps], ids = random.longs(servers, 1, Long.MAX_VALUE).toArray();
    long tOrder = 0, tHeld = 0, tTake = 0, tAppend = 0, tDecode = 0, weight = 0, txns = 0, aborts = 0, sums = 0, headerBytes = 0;
    for (int step = 0; step < steps; step++) {
      if (step == steps / 2) { tOrder = tHeld = tTake = tAppend = tDecode = weight = txns = aborts = sums = headerBytes = 0; }
      roundAt[step] = round;
      List<ByteBuffer> orders = new ArrayList<>(); List<List<OrderedBundle.SectionName>> named = new ArrayList<>();
      for (int c = 0; c < servers; c++) {
        ByteWriter out = new ByteWriter(4096);
        for (int left = Math.max(1, draw(rate / 500.0 / servers)); left > 0; ) {
          int n = Math.min(left, Math.max(1, draw(perTxn))); left -= n;
          int k = draw(n * counts);
          // Each count is a set of a znode: its group, two written keys and three that are read.
          int r = Math.max(0, draw(n * reads) - 3 * k), d = Math.max(0, draw(n * depends) - k), w = (int) (share * Math.max(0, draw(n * written) - 3 * k));
          out.putNumber(n).putByte(64).putNumber(roundAt[Math.max(0, step - lag)]).putNumber(6 * k + r + d + w);
          long[] z = new long[k];
          for (int i = 0; i < k; i++) {
            z[i] = zipf() * 16;
            foot(out, mix(z[i]), 2 | 4); foot(out, mix(z[i] + 1), 2); foot(out, mix(z[i] + 2), 2);
            for (int j = 3; j < 6; j++) foot(out, mix(z[i] + j), 1);
          }
          for (int i = 0; i < r; i++) foot(out, random.nextLong(), 1);
          for (int i = 0; i < d; i++) foot(out, random.nextLong(), 4);
          for (int i = 0; i < w; i++) foot(out, random.nextLong(), 2);
          out.putNumber(k);
          for (long each : z) out.putLong(mix(each + 7)).putLong(mix(each + 8)).putLong(1);
        }
        List<OrderedBundle.SectionName> names = new ArrayList<>();
        for (int g = 0; g < groups; g++) names.add(new OrderedBundle.SectionName(g, random.nextInt()));
        named.add(names); headerBytes += out.size();
        orders.add(new Message.Order(ids[c], step + 1, 1, layout.epoch(), period + 3, Math.max(1, step - 4), List.of(), names, out.finish()).encode());
      }
      List<int[]> order = new ArrayList<>();
      for (int g = 0; g < groups; g++) for (int node : sets.replicas(g)) for (int half = 0; half < 2; half++) order.add(new int[] {g, node, half});
      Collections.shuffle(order, random);
      List<ByteBuffer> helds = new ArrayList<>();
      for (int[] o : order) {
        List<SectionId> held = new ArrayList<>();
        for (int c = o[2]; c < servers; c += 2) held.add(new SectionId(ids[c], step + 1, o[0], named.get(c).get(o[0]).checksum()));
        helds.add(new Message.Stamped(new OrderMessage.Held(o[1], held), 1, List.of()).encode());
      }
      long t0 = CLOCK.getCurrentThreadCpuTime();
      for (ByteBuffer frame : orders) {
        Message.Order o = (Message.Order) Message.CODEC.decode(frame);
        TransactionHeaders h = new TransactionHeaders(o.headers());
        while (h.next()) {}
        sequencer.offer(caller, o, h.firstSlot());
      }
      long t1 = CLOCK.getCurrentThreadCpuTime();
      for (int i = 0; i < helds.size(); i++) sequencer.onHeld(order.get(i)[1], (OrderMessage.Held) ((Message.Stamped) Message.CODEC.decode(helds.get(i))).message());
      long t2 = CLOCK.getCurrentThreadCpuTime();
      tOrder += t1 - t0; tHeld += t2 - t1;
      while (sequencer.hasReady()) {
        long a = CLOCK.getCurrentThreadCpuTime();
        Sequencer.Batch batch = sequencer.take(++round);
        long b = CLOCK.getCurrentThreadCpuTime();
        Entry entry = Entry.of(new Position(1, round), batch.contents(), batch.hasCounts());
        for (int f = 1; f < members.size(); f++) sink += new Message.Stamped(new OrderMessage.Append(1, 0, false, new Position(1, round - 1), round - 1, List.of(entry)), 1, List.of()).encode().remaining();
        long c = CLOCK.getCurrentThreadCpuTime();
        List<OrderedBundle> bundles = entry.contents().bundles();
        tDecode += CLOCK.getCurrentThreadCpuTime() - c; tTake += b - a; tAppend += c - b; weight += entry.weight(); txns += batch.transactions();
        for (OrderedBundle each : bundles) { aborts += each.aborts().size(); sums += each.counts().size(); }
      }
    }
    double s = steps / 2 / 500.0;
    System.out.printf("W=%7d S=%3d N=%2d lag=%4d share=%.1f | cores: orders %.3f held %.3f judge %.3f append %.3f = %.3f | judge %.2f us a write | sums %.0f/s | aborted %.2f%%%n",
        rate, servers, nodes, lagMillis, share, tOrder / s / 1e9, tHeld / s / 1e9, tTake / s / 1e9, tAppend / s / 1e9, (tOrder + tHeld + tTake + tAppend) / s / 1e9, tTake / s / 1e3 / rate, sums / s, 100.0 * aborts / txns);
  }
}
