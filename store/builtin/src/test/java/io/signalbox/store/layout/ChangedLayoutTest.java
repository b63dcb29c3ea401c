package io.signalbox.store.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change of members gives no old node more to hold. */
class ChangedLayoutTest {
  private static final int PARTITIONS = 96;

  @Test
  void aNewNodeTakesTheLeaversPlace() {
    Layout before = Planner.first(members("abcabc"), 3, PARTITIONS);
    List<Member> after = new ArrayList<>(members("abcabca"));
    after.set(0, after.getFirst().asLeaving());

    List<List<Integer>> planned = Planner.replicas(before.withMembers(after));

    for (int partition = 0; partition < planned.size(); partition++) {
      List<Integer> holders = before.replicas(partition);
      assertThat(planned.get(partition)).allMatch(node -> node == 6 || holders.contains(node));
    }
  }

  @Test
  void aFourthZoneGetsItsShare() {
    Layout before = Planner.first(members("abcabcabc"), 3, PARTITIONS);

    List<List<Integer>> planned = Planner.replicas(before.withMembers(members("abcabcabcddd")));

    assertThat(
            IntStream.range(0, 12)
                .mapToLong(node -> planned.stream().filter(it -> it.contains(node)).count()))
        .allMatch(share -> share >= 21 && share <= 28);
  }

  /** One in each letter's zone. */
  private static List<Member> members(String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(
            id -> new Member(id, new Address("host", id), zones.substring(id, id + 1), true, false))
        .toList();
  }
}
