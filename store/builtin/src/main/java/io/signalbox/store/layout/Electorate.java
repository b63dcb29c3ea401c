package io.signalbox.store.layout;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The voters of the order log, and which of them are a quorum. That is a majority, except while a
 * vote passes from one node to another. Those two then share it, and a quorum is a majority of the
 * voters with the one and also of those with the other. This is Raft's joint consensus. Two whole
 * votes would give their zone half of four. For the same reason three voters become five, or five
 * three, by a pair that comes or goes together. A quorum is then a majority of both.
 *
 * @param seats the voters' ids. The pair comes last, each as its complement. After an even number
 *     of others it shares a vote, in format 0.3. After three it comes or goes, in format 0.4.
 */
public record Electorate(List<Integer> seats) {
  public Electorate {
    int shares = 0;
    for (int seat : seats) {
      shares += seat < 0 ? 1 : 0;
    }
    if (seats.isEmpty() || shares != (seats.getLast() < 0 ? 2 : 0)) {
      throw new IllegalArgumentException("an electorate has voters, and two at most share a vote");
    }
  }

  /** These voters, while the vote of one passes to a node that has none. */
  public Electorate sharing(int from, int to) {
    return pairing(List.of(from, to));
  }

  /** These voters, while two nodes get or lose their votes together. */
  public Electorate pairing(List<Integer> pair) {
    return new Electorate(
        Stream.concat(seats.stream().filter(it -> !pair.contains(it)), pair.stream().map(it -> ~it))
            .toList());
  }

  /** Whether it is between three voters and five. */
  public boolean isPairing() {
    return isJoint() && seats.size() % 2 == 1;
  }

  /** The two that share a vote, or come or go together, or none. */
  public List<Integer> sharers() {
    return isJoint() ? seats.stream().filter(it -> it < 0).map(it -> ~it).toList() : List.of();
  }

  public List<Integer> voters() {
    return isJoint() ? seats.stream().map(it -> it < 0 ? ~it : it).sorted().toList() : seats;
  }

  /** A quorum has a majority of each. */
  public List<List<Integer>> voterSets() {
    if (isPairing()) {
      return List.of(seats.subList(0, seats.size() - 2), voters());
    }
    return isJoint() ? sharers().reversed().stream().map(this::without).toList() : List.of(seats);
  }

  public List<Integer> without(int node) {
    return voters().stream().filter(it -> it != node).toList();
  }

  public boolean isQuorum(IntPredicate nodes) {
    return reachedByQuorum(node -> nodes.test(node) ? 1 : 0) > 0;
  }

  /** The highest value that a quorum has reached. */
  public long reachedByQuorum(IntToLongFunction value) {
    long reached = Long.MAX_VALUE;
    for (List<Integer> voters : voterSets()) {
      reached = Math.min(reached, Layout.reachedByMajority(voters, value));
    }
    return reached;
  }

  private boolean isJoint() {
    return seats.getLast() < 0;
  }
}
