package io.signalbox.store.layout;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * A store's members, and which of them vote and hold each partition. A new layout is an entry of
 * the order log, so every node changes to it at the same round.
 *
 * @param epoch counts the layouts, from one
 * @param format the newest that any node or client may write: see {@link Release}
 * @param nextId the id of the next node to join
 * @param electorate the nodes of which a quorum must log an entry of the order log. All the other
 *     members follow that log as Raft's learners do.
 * @param placements by partition. The last one is of the partition that holds the broadcast groups.
 */
public record Layout(
    long epoch,
    int format,
    Redundancy redundancy,
    int nextId,
    List<Member> members,
    Electorate electorate,
    List<Placement> placements) {
  /** Every node talks to every other, many times a second. */
  public static final int MAX_MEMBERS = 96;

  public Layout {
    if (members.isEmpty() || placements.size() < 2) {
      throw new IllegalArgumentException("a layout has members and partitions");
    }
  }

  /** One in which every voter has a whole vote, and that is to have as many as copies. */
  public Layout(
      long epoch,
      int format,
      int copies,
      int nextId,
      List<Member> members,
      List<Integer> voters,
      List<Placement> placements) {
    this(
        epoch,
        format,
        Redundancy.ofCopies(copies),
        nextId,
        members,
        new Electorate(voters),
        placements);
  }

  /** How many of so many nodes are a majority. */
  public static int majority(Collection<?> nodes) {
    return nodes.size() / 2 + 1;
  }

  /** The highest value that a majority of the nodes have reached. */
  public static long reachedByMajority(List<Integer> nodes, IntToLongFunction value) {
    long[] values = new long[nodes.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = value.applyAsLong(nodes.get(i));
    }
    Arrays.sort(values);
    return values[values.length - majority(nodes)];
  }

  /** Stops the process if the format is newer than its release. */
  public void requireKnownFormat() {
    if (!awaitsMigration()) {
      Release.CURRENT.require("the store", format);
    }
  }

  /**
   * Whether the format is older than any that this release writes. Its nodes open such a store only
   * while they hear no older node, and serve once their leader has raised the format. See
   * journal/decisions/operations/migrating-a-stopped-cluster.md.
   */
  public boolean awaitsMigration() {
    return format < Release.CURRENT.oldestFormat();
  }

  /** How many everything should have, once there are that many nodes. */
  public int copies() {
    return redundancy.copies();
  }

  public List<Integer> voters() {
    return electorate.voters();
  }

  public int partitions() {
    return placements.size();
  }

  public int broadcastPartition() {
    return placements.size() - 1;
  }

  public Optional<Member> member(int node) {
    return members.stream().filter(member -> member.id() == node).findAny();
  }

  public Optional<Member> memberAt(Address address) {
    return members.stream().filter(member -> member.address().equals(address)).findAny();
  }

  /** Whether it has a member with this id at this address. */
  public boolean places(Member node) {
    return member(node.id()).filter(it -> it.address().equals(node.address())).isPresent();
  }

  public List<Integer> ids() {
    return members.stream().map(Member::id).toList();
  }

  public List<Integer> replicas(int partition) {
    return placements.get(partition).replicas();
  }

  /** The replicas, if every partition has the same ones and they all vote. Otherwise none. */
  public List<Integer> votingReplicas() {
    List<Integer> replicas = replicas(0);
    return voters().containsAll(replicas)
            && placements.stream().allMatch(it -> it.replicas().equals(replicas))
        ? replicas
        : List.of();
  }

  /** How many copies everything has now, the order log included. A move counts once it is over. */
  public int fewestCopies() {
    return Stream.of(
            electorate.voterSets().stream(),
            placements.stream().map(Placement::replicas),
            placements.stream().map(Placement::outgoing))
        .flatMapToInt(sets -> sets.mapToInt(List::size))
        .filter(size -> size > 0)
        .min()
        .orElseThrow();
  }

  /** Whether the node gets the partition's writes, as a replica or not. */
  public boolean holds(int node, int partition) {
    return placements.get(partition).includes(node)
        || (partition == broadcastPartition()
            && member(node).filter(Member::holdsData).isPresent());
  }

  public List<Integer> holders(int partition) {
    return ids().stream().filter(node -> holds(node, partition)).toList();
  }

  /** Whether the node votes, or has a part in any partition's placement. */
  public boolean needs(int node) {
    return voters().contains(node) || placements.stream().anyMatch(each -> each.includes(node));
  }

  /** Whether no other node has the data, or has begun to copy it. */
  public boolean isOnlyHolder(int node) {
    return placements.stream().allMatch(Placement.on(List.of(node))::equals);
  }

  public Layout withMembers(List<Member> next) {
    int highest = next.stream().mapToInt(Member::id).max().orElseThrow();
    return new Layout(
        epoch + 1, format, redundancy, Math.max(nextId, highest + 1), next, electorate, placements);
  }

  /**
   * This one again, to follow a later one that the order log has lost. The nodes that were admitted
   * meanwhile have their ids on their disks, so they stay members.
   */
  public Layout after(Layout lost) {
    List<Member> next = new ArrayList<>(members);
    lost.members.stream()
        .filter(it -> it.id() >= nextId && memberAt(it.address()).isEmpty())
        .limit(MAX_MEMBERS - members.size())
        .forEach(next::add);
    return new Layout(
        lost.epoch + 1,
        Math.max(format, lost.format),
        redundancy,
        Math.max(nextId, lost.nextId),
        List.copyOf(next),
        electorate,
        placements);
  }

  /** The same in the next epoch. */
  public Layout again() {
    return withElectorate(electorate);
  }

  public Layout withVoters(List<Integer> next) {
    return withElectorate(new Electorate(next));
  }

  public Layout withElectorate(Electorate next) {
    return new Layout(epoch + 1, format, redundancy, nextId, members, next, placements);
  }

  public Layout withPlacements(List<Placement> next) {
    return new Layout(epoch + 1, format, redundancy, nextId, members, electorate, next);
  }

  public Layout withCopies(int next) {
    return withRedundancy(redundancy.withCopies(next));
  }

  public Layout withRedundancy(Redundancy next) {
    return new Layout(epoch + 1, format, next, nextId, members, electorate, placements);
  }

  public Layout withFormat(int next) {
    return new Layout(epoch + 1, next, redundancy, nextId, members, electorate, placements);
  }
}
