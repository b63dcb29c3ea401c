package io.signalbox.server.write;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.flow.RecentDelays;
import io.signalbox.server.schema.sessions.ServerMember;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** How far this server is from the others, by the round trips of greetings to a few of them. */
public final class PeerDelay {
  /** Enough to outvote two that are slow themselves. */
  private static final int MAX_PEERS = 4;

  /** Rounds after which a greeting is tried again on a new link. */
  private static final int MAX_SILENT_ROUNDS = 20;

  private final Loop loop;
  private final Network network;
  private final long self;
  private final Map<ServerMember, Probe> probes = new LinkedHashMap<>();

  /** {@code self} is this server's id among the members. */
  public PeerDelay(Loop loop, Network network, long self) {
    this.loop = loop;
    this.network = network;
    this.self = self;
  }

  /** Makes a round. Each server greets those whose ids follow its own, so all are greeted alike. */
  public void greet(List<ServerMember> others) {
    List<ServerMember> chosen =
        others.stream()
            .sorted(Comparator.comparingLong(it -> it.id() - self))
            .limit(MAX_PEERS)
            .toList();
    probes.values().stream().filter(it -> !chosen.contains(it.member)).forEach(Probe::close);
    probes.keySet().retainAll(chosen);
    chosen.forEach(member -> probes.computeIfAbsent(member, Probe::new).greet());
  }

  /**
   * The lower median, in which this server counts as no distance from itself. So of two servers,
   * neither is blamed for the link between them. Nor is any for a peer that it cannot reach.
   */
  public long nanos() {
    long nowNanos = loop.nowNanos();
    LongStream peers = probes.values().stream().mapToLong(it -> it.delays.nanos(nowNanos));
    return LongStream.concat(LongStream.of(0), peers).sorted().toArray()[probes.size() / 2];
  }

  private final class Probe {
    private final ServerMember member;
    private final RecentDelays delays = new RecentDelays();
    private @Nullable Line line;

    Probe(ServerMember member) {
      this.member = member;
    }

    void greet() {
      if (line != null && line.silentRounds >= MAX_SILENT_ROUNDS) {
        close();
      }
      line = line == null ? new Line(this) : line;
      line.greet();
    }

    void close() {
      if (line != null) {
        line.link.close();
      }
      line = null;
    }
  }

  private final class Line implements Link.Receiver {
    private final Probe probe;
    private final Link link;
    private boolean isOpen;
    private int silentRounds;
    private long sentNanos;

    Line(Probe probe) {
      this.probe = probe;
      this.link = network.connect(loop, probe.member.address(), PeerFrames.MAX_BYTES, this);
    }

    void greet() {
      if (silentRounds++ == 0) {
        sentNanos = loop.nowNanos();
        link.send(PeerFrames.greeting(probe.member.id()));
      }
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      // The first answer has waited for the link to be made.
      if (isOpen && silentRounds > 0) {
        probe.delays.add(loop.nowNanos() - sentNanos, loop.nowNanos());
      }
      isOpen = true;
      silentRounds = 0;
    }

    @Override
    public void onClosed() {
      silentRounds = MAX_SILENT_ROUNDS;
    }
  }
}
