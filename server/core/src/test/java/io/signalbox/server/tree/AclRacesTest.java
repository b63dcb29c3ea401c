package io.signalbox.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AclRacesTest {
  @Test
  void oneNewAclCountsOnceHoweverManyStepsItAborts() {
    AclRaces cleanup = new AclRaces();
    List<AclRaces> steps = List.of(cleanup.forNextStep(), cleanup.forNextStep());
    steps.forEach(step -> step.note("/locks", 0, 10));

    steps.forEach(step -> step.note("/locks", 1, 20));
    assertThat(cleanup.mayRiskAnother()).isTrue();

    steps.getFirst().note("/locks", 2, 30);
    assertThat(cleanup.mayRiskAnother()).isFalse();
  }
}
