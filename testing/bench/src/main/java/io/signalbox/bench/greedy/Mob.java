package io.signalbox.bench.greedy;

import io.signalbox.runtime.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Greedy clients, each on a virtual thread. One that is hung up on comes back and starts again. */
final class Mob {
  private static final Duration RECONNECT_PAUSE = Duration.ofSeconds(1);

  /**
   * What a client does with a new connection, until that is closed or its thread is interrupted.
   */
  interface Conduct {
    void perform(RawSession client) throws IOException, InterruptedException;
  }

  final LongAdder answers = new LongAdder();
  final LongAdder refusals = new LongAdder();
  final LongAdder hangUps = new LongAdder();

  /** Clients that ask much, but fairly, and were hung up on or given a wrong answer. */
  final LongAdder wronged = new LongAdder();

  private final List<Address> servers;
  private final List<Address> otherPorts;
  private final List<Thread> threads = new ArrayList<>();

  Mob(List<Address> servers, List<Address> otherPorts) {
    this.servers = servers;
    this.otherPorts = otherPorts;
  }

  /** They all go to the first server, which is the hardest case for it. */
  void add(int clients, Conduct conduct) {
    add(clients, servers.getFirst(), conduct);
  }

  void addToEveryServer(int clients, Conduct conduct) {
    servers.forEach(server -> add(clients, server, conduct));
  }

  /** To the first server, and to each of the ports that are not for clients. */
  void addToEveryPort(int clients, Conduct conduct) {
    add(clients, conduct);
    otherPorts.forEach(port -> add(clients, port, conduct));
  }

  /** Makes a request again and again, each time as soon as it is answered. */
  void repeat(RawSession client, byte[] frame) throws IOException {
    while (true) {
      (client.call(frame).error() == 0 ? answers : refusals).increment();
    }
  }

  void letLoose() {
    threads.forEach(Thread::start);
  }

  void disperse() throws InterruptedException {
    threads.forEach(Thread::interrupt);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void add(int clients, Address server, Conduct conduct) {
    for (int number = 0; number < clients; number++) {
      threads.add(Thread.ofVirtual().unstarted(() -> keepAt(server, conduct)));
    }
  }

  /** An interrupt also ends a virtual thread's wait on a socket, by closing that. */
  private void keepAt(Address server, Conduct conduct) {
    try {
      while (true) {
        try (RawSession client = new RawSession()) {
          client.connect(server);
          conduct.perform(client);
        } catch (IOException _) {
          hangUps.add(Thread.currentThread().isInterrupted() ? 0 : 1);
        }
        Thread.sleep(RECONNECT_PAUSE);
      }
    } catch (InterruptedException _) {
      // The stage is over.
    }
  }
}
