package io.signalbox.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SendBufferTest {
  private static final int LINKS = 100;

  private final BlockingQueue<Throwable> broken = new LinkedBlockingQueue<>();
  private final BlockingQueue<ByteBuffer> heard = new LinkedBlockingQueue<>();
  private final NettyRuntime host = new NettyRuntime(Transport.best(), broken::add);
  private final PollInterval beat = new PollInterval(Duration.ofMillis(2), System.nanoTime());
  private final NettyLoop loop = new NettyLoop("sender", Transport.best(), beat, broken::add);
  private final List<Link> links = new ArrayList<>();

  @AfterEach
  void stop() {
    loop.stop().awaitUninterruptibly();
    host.close();
    assertThat(broken).isEmpty();
  }

  @Test
  void aCrowdsSendsGiveWayToWaitingTasksButOnlyOnce() throws InterruptedException {
    setQuietClients(20_000_000);

    assertThat(sentAsTasksSeeIt()).containsExactly(LinkOutput.PREFETCHED_AT_ONCE, LINKS);
  }

  @Test
  void thoseToAFewClientsThatWaitNeverDo() throws InterruptedException {
    setQuietClients(0);

    assertThat(sentAsTasksSeeIt()).containsExactly(LINKS);
  }

  /** As counted over an hour that has yet to pass, so the loop never counts again. */
  private void setQuietClients(int inputs) {
    for (int i = 0; i < inputs; i++) {
      beat.noteInput(Long.MAX_VALUE);
    }
    beat.beginTurn(System.nanoTime() + Duration.ofHours(1).toNanos());
    beat.beginTurn(System.nanoTime());
  }

  private List<Integer> sentAsTasksSeeIt() throws InterruptedException {
    connect();
    var seen = new CompletableFuture<List<Integer>>();
    loop.execute(
        () -> {
          sendToAll();
          lookBeforeTheSends(new ArrayList<>(), seen);
        });
    awaitAll();
    return seen.join();
  }

  private void lookBeforeTheSends(List<Integer> counts, CompletableFuture<List<Integer>> done) {
    Runnable look =
        () -> {
          counts.add((int) links.stream().filter(link -> link.unsentBytes() == 0).count());
          if (counts.getLast() == LINKS) {
            done.complete(counts);
          } else {
            lookBeforeTheSends(counts, done);
          }
        };
    loop.executeLast(() -> loop.execute(look));
  }

  private void connect() throws InterruptedException {
    var peer = new Network.Acceptor(host.newLoop("peer"), _ -> new Listener());
    Address address =
        host.network()
            .listen(new Address("127.0.0.1", 0), Link.GRAIN_BYTES, List.of(peer))
            .address();
    loop.execute(
        () -> {
          while (links.size() < LINKS) {
            links.add(host.network().connect(loop, address, Link.GRAIN_BYTES, new Listener()));
          }
          sendToAll();
        });
    awaitAll();
  }

  private void sendToAll() {
    for (int i = 0; i < LINKS; i++) {
      links.get(i).send(ByteBuffer.allocate(Link.GRAIN_BYTES).putInt(0, i));
    }
  }

  private void awaitAll() throws InterruptedException {
    List<Integer> senders = new ArrayList<>();
    while (senders.size() < LINKS) {
      senders.add(heard.take().getInt());
    }
    assertThat(senders).doesNotHaveDuplicates().allMatch(it -> it >= 0 && it < LINKS);
  }

  private final class Listener implements Link.Receiver {
    @Override
    public void onFrame(ByteBuffer frame) {
      heard.add(frame);
    }

    @Override
    public void onClosed() {}
  }
}
