package io.signalbox.importer;

import io.signalbox.importer.EnsembleConfig.Member;
import io.signalbox.importer.LocalProcesses.Listener;
import io.signalbox.importer.Probes.Port;
import io.signalbox.importer.Probes.Status;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Looks at a running ensemble on behalf of a {@link LastWrite}. It has threads of its own, because
 * a round of the import may take seconds, and what a leader knew cannot be asked once it has gone.
 */
final class EnsembleWatch implements AutoCloseable {
  private static final Duration LEADER_INTERVAL = Duration.ofMillis(20);

  /** A member logs a warning at each look at its election port. */
  private static final Duration MEMBERS_INTERVAL = Duration.ofSeconds(1);

  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(4, Thread.ofPlatform().daemon().factory());
  private final Stopwatch time = new Stopwatch();
  private final LastWrite lastWrite;
  private final long followed;
  private final List<InetSocketAddress> named;
  private volatile EnsembleConfig config;

  /** The followed server's client port, which the config node seldom names. */
  private volatile List<InetSocketAddress> found = List.of();

  /** The followed server's process, if it can be seen. */
  private volatile List<Listener> local = List.of();

  private int localThreads;
  private final AtomicReference<Optional<Status>> untaken = new AtomicReference<>(Optional.empty());

  /** The one that led when it was last asked. */
  private List<InetSocketAddress> leader = List.of();

  /**
   * Returns after a first look.
   *
   * @param followed the id of the member whose log is read
   * @param named client addresses that the operator has given
   */
  EnsembleWatch(EnsembleConfig config, long followed, List<InetSocketAddress> named) {
    this.config = config;
    this.followed = followed;
    this.named = named;
    findClientPort();
    this.lastWrite = new LastWrite(time.nanos());
    askLeader();
    repeat(LEADER_INTERVAL, this::askLeader);
    repeat(MEMBERS_INTERVAL, this::lookAtMembers);
    repeat(MEMBERS_INTERVAL, this::findClientPortIfNeeded);
    repeat(LEADER_INTERVAL, this::lookIfAMemberSeemsGone);
  }

  LastWrite lastWrite() {
    return lastWrite;
  }

  /** The leader's last answer, if there has been one since the last call. */
  Optional<Status> takeAnswer() {
    return untaken.getAndSet(Optional.empty());
  }

  /** For an ensemble that may have been reconfigured. */
  void update(EnsembleConfig latest) {
    config = latest;
  }

  /** Returns once what has happened so far is in the {@link #lastWrite}. */
  void catchUp() {
    lookAtMembers();
    askLeader();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void repeat(Duration interval, Runnable look) {
    // A look that throws ends the looks, and a cut-over is refused for want of them.
    var _ = threads.scheduleWithFixedDelay(look, 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  private synchronized void askLeader() {
    long askedNanos = time.nanos();
    Optional<Status> answer =
        statuses(leader.isEmpty() ? clientAddresses() : leader)
            .filter(Status::leads)
            .max(Comparator.comparingLong(Status::zxid));
    leader = answer.stream().map(Status::address).toList();
    if (answer.isPresent()) {
      untaken.set(answer);
      lastWrite.onLeader(answer.get().zxid(), askedNanos);
    } else if (lastWrite.hasLeader()) {
      lastWrite.onLeaderLost(askedNanos, mayOthersHaveQuorum(), time.nanos());
    }
  }

  private void lookAtMembers() {
    long askedNanos = time.nanos();
    lastWrite.onOthers(mayOthersHaveQuorum(), askedNanos, time.nanos());
  }

  private void findClientPortIfNeeded() {
    if (found.isEmpty() && !lastWrite.hasLeader()) {
      findClientPort();
    }
  }

  /**
   * A script that stops the members one by one leaves less than a second in which to see the others
   * gone. A server has threads for each of its peers, and their end says when to look.
   */
  private void lookIfAMemberSeemsGone() {
    int before = localThreads;
    localThreads = countLocalThreads();
    if (localThreads < before) {
      lookAtMembers();
    }
  }

  private int countLocalThreads() {
    return local.stream().map(Listener::process).mapToInt(LocalProcesses::countThreads).sum();
  }

  /** Only a machine that refuses the connection shows that its member has stopped. */
  private boolean mayOthersHaveQuorum() {
    EnsembleConfig now = config;
    List<Member> others = now.voters().filter(member -> member.id() != followed).toList();
    List<Boolean> running =
        Probes.each(
            others,
            member -> !Probes.each(member.electionAddresses(), Probes::port).contains(Port.CLOSED));
    return now.mayBeQuorum(running.stream().filter(mayRun -> mayRun).count());
  }

  private void findClientPort() {
    for (Member member : config.members()) {
      if (member.id() == followed) {
        List<Integer> election =
            member.electionAddresses().stream().map(InetSocketAddress::getPort).toList();
        local = LocalProcesses.listeningOn(election);
        found =
            statuses(
                    local.stream()
                        .flatMap(listener -> listener.addresses().stream())
                        .filter(address -> !member.peerPorts().contains(address.getPort()))
                        .toList())
                .map(Status::address)
                .toList();
      }
    }
  }

  private List<InetSocketAddress> clientAddresses() {
    Set<InetSocketAddress> all = new LinkedHashSet<>(named);
    all.addAll(found);
    config.members().forEach(member -> member.clientAddress().ifPresent(all::add));
    return List.copyOf(all);
  }

  private static Stream<Status> statuses(List<InetSocketAddress> addresses) {
    return Probes.each(addresses, Probes::srvr).stream().flatMap(Optional::stream);
  }
}
