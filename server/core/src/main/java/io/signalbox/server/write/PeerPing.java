package io.signalbox.server.write;

import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.schema.sessions.ServerMember;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Times the round trip to another server, as the quickest of a few greetings on a new link. */
public final class PeerPing implements Link.Receiver {
  private static final int GREETINGS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private final ServerMember member;
  private final Link link;
  private final Map<String, Long> nanos;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private int greetings;
  private long sentNanos;

  private PeerPing(Loop loop, Network network, ServerMember member, Map<String, Long> nanos) {
    this.loop = loop;
    this.member = member;
    this.nanos = nanos;
    this.link = network.connect(loop, member.address(), PeerFrames.MAX_BYTES, this);
  }

  /** Completes on the loop, with the nanoseconds of those that answered, by their addresses. */
  public static CompletableFuture<Map<String, Long>> time(
      Loop loop, Network network, List<ServerMember> members) {
    Map<String, Long> nanos = new HashMap<>();
    List<CompletableFuture<Void>> all = new ArrayList<>();
    for (ServerMember member : members) {
      PeerPing ping = new PeerPing(loop, network, member, nanos);
      ping.greet();
      loop.schedule(PATIENCE, ping.link::close);
      all.add(ping.over);
    }
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new)).thenApply(_ -> nanos);
  }

  private void greet() {
    greetings++;
    sentNanos = loop.nowNanos();
    link.send(PeerFrames.greeting(member.id()));
  }

  @Override
  public void onFrame(ByteBuffer frame) {
    nanos.merge(member.address().toString(), loop.nowNanos() - sentNanos, Math::min);
    if (greetings < GREETINGS) {
      greet();
    } else {
      link.close();
    }
  }

  @Override
  public void onClosed() {
    over.complete(null);
  }
}
