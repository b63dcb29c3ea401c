package io.signalbox.bench.run;

import io.signalbox.contract.*;
import io.signalbox.runtime.*;
import io.signalbox.store.protocol.*;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.function.*;

/** Counts what servers ask of the store, by kind, and what is sent, by message. */
final class WriteLedger {
  static final Map<String, long[]> ROWS = new TreeMap<>();

  static long seq; static ByteWriter big = new ByteWriter(0); static io.airlift.compress.lz4.Lz4Compressor LZ = new io.airlift.compress.lz4.Lz4Compressor();
  static void note(String name, long bytes) {
    long[] row = ROWS.computeIfAbsent(name, _ -> new long[2]);
    row[0]++;
    row[1] += bytes;
  }

  static void count(ObjLongConsumer<String> totals) {
    ROWS.forEach((name, row) -> { totals.accept("n|" + name, row[0]); totals.accept("b|" + name, row[1]); });
  }

  static String kind(Key key) {
    byte[] b = key.bytes();
    int g = key.groupLength();
    String space = b.length == 0 ? "?" : b[0] == Key.BROADCAST ? "~" + (char) b[1] : "" + (char) b[0];
    return space + " " + (g + 1 < b.length ? (char) b[g + 1] : '-');
  }

  static Store of(Store inner) {
    if (Boolean.getBoolean("bare")) return inner;
    return new ForwardingStore(inner) {
      Consumer<ReadResult> asked(String how, List<Query> queries, Consumer<ReadResult> done) {
        note("call " + how, 0);
        List<String> kinds = new ArrayList<>();
        for (Query q : queries) {
          ByteWriter out = new ByteWriter(64);
          Key key = q instanceof Query.Scan s ? s.range().begin() : ((Query.Get) q).key();
          Codec.putQuery(out, q, q instanceof Query.Scan s && s.range().isWithinGroup() ? key.groupLength() : 0);
          kinds.add(how + " " + kind(key));
          note("query " + kinds.getLast(), out.size());
        }
        return result -> {
          if (result instanceof ReadResult.Found found) {
            for (int i = 0; i < kinds.size(); i++) {
              for (Row row : found.pages().get(i).rows()) {
                note("row " + kinds.get(i).split(" ")[0] + " " + kind(row.key()), row.sizeBytes() - row.key().groupLength() + 2);
              }
            }
          }
          done.accept(result);
        };
      }

      @Override public void read(long v, List<Query> q, Consumer<ReadResult> done) { super.read(v, q, asked("at", q, done)); }
      @Override public void readFresh(List<Query> q, Consumer<ReadResult> done) { super.readFresh(q, asked("fresh", q, done)); }
      @Override public Pending commit(Transaction t, Consumer<Outcome> done) { return super.commit(t, wrote(t, done)); }
      @Override public Pending commitAfter(Pending p, Transaction t, Consumer<Outcome> done) { return super.commitAfter(p, t, wrote(t, done)); }

      Consumer<Outcome> wrote(Transaction t, Consumer<Outcome> done) {
        String what = "txn " + kind(t.mutations().getFirst().leastKey());
        t.readKeys().forEach(k -> note("conflict key " + kind(k), 0));
        t.readRanges().forEach(r -> note("conflict range " + kind(r.begin()), 0));
        byte[] last = null;
        long total = 0;
        for (Mutation m : t.mutations()) {
          Key key = m.leastKey();
          byte[] group = Arrays.copyOf(key.bytes(), key.groupLength());
          if (!Arrays.equals(group, last)) note("run " + kind(key).split(" ")[0], 5 + group.length);
          last = group;
          ByteWriter out = new ByteWriter(64);
          Codec.putMutation(out, m, group.length);
          note("mutation " + kind(key) + " " + m.getClass().getSimpleName(), out.size());
          total += out.size();
        }
        note(what, total);
        return outcome -> {
          if (!(outcome instanceof Outcome.Committed)) note("abort " + what, 0);
          done.accept(outcome);
        };
      }
    };
  }

  static Network of(String role, Network inner) {
    if (Boolean.getBoolean("bare")) return inner;
    return new Network() {
      @Override public Listener listen(Address a, int max, List<Acceptor> all) {
        return inner.listen(a, max, all.stream().map(it -> new Acceptor(it.loop(), link -> it.accept().apply(of(role, link)))).toList());
      }

      @Override public Link connect(Loop loop, Address a, int max, Link.Receiver r) { return of(role, inner.connect(loop, a, max, r)); }
    };
  }

  /** A real loop under this load reads its clients' frames every 2 ms, and so groups their calls. */
  static List<Network.Acceptor> onTheBeat(List<Network.Acceptor> all) {
    return all.stream().map(it -> {
      List<Runnable> due = new ArrayList<>();
      return new Network.Acceptor(it.loop(), link -> {
        Link.Receiver to = it.accept().apply(link);
        return new Link.Receiver() {
          void later(Runnable task) {
            if (due.isEmpty()) it.loop().schedule(java.time.Duration.ofNanos(2_000_000 - Math.floorMod(it.loop().nowNanos(), 2_000_000)), () -> { var now = List.copyOf(due); due.clear(); now.forEach(Runnable::run); });
            due.add(task);
          }
          @Override public void onFrame(ByteBuffer frame) { later(() -> to.onFrame(frame)); }
          @Override public void onClosed() { later(to::onClosed); }
          @Override public void onWritable() { to.onWritable(); }
          @Override public void onBuffersChanged() { to.onBuffersChanged(); }
        };
      });
    }).toList();
  }

  static Link of(String role, Link link) {
    return (Link) Proxy.newProxyInstance(Link.class.getClassLoader(), new Class<?>[] {Link.class}, (_, method, args) -> {
      if (method.getName().startsWith("send")) {
        ByteBuffer frame = args[0] instanceof byte[] head
            ? ByteBuffer.allocate((int) args[1] + ((byte[]) args[2]).length).put(head, 0, (int) args[1]).put((byte[]) args[2]).flip()
            : args.length == 1 ? ((ByteBuffer) args[0]).duplicate()
            : ByteBuffer.allocate(((ByteBuffer) args[0]).remaining() + ((ByteBuffer) args[1]).remaining()).put(((ByteBuffer) args[0]).duplicate()).put(((ByteBuffer) args[1]).duplicate()).flip();
        Object message = Message.CODEC.decode(frame);
        if (message instanceof Message.Hold h && h.sequence() > seq) { seq = h.sequence(); big.put(h.runs()); if (big.size() > 36000) {
          byte[] out = new byte[big.size() * 2], back = new byte[big.size()];
          long t = System.nanoTime();
          int n = LZ.compress(big.array(), 0, big.size(), out, 0, out.length);
          long u = System.nanoTime();
          new io.airlift.compress.lz4.Lz4Decompressor().decompress(out, 0, n, back, 0, back.length);
          note("lz in", big.size()); note("lz out", n); note("lz ns", u - t); note("lz backns", System.nanoTime() - u); big.clear(); } }
        note("wire " + role + " " + (message instanceof Message.Stamped s ? s.message() : message).getClass().getSimpleName(), 4 + frame.remaining());
      }
      return method.invoke(link, args);
    });
  }
}
