package io.signalbox.foundationdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.contract.Key;
import io.signalbox.contract.Range;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadConflictsTest {
  @Test
  void theNearestAreJoinedFirstAndSpacesNever() {
    var exact =
        new ReadConflicts(
            List.of(key("s1"), key("n/b-1"), key("n/a-3"), key("n/a-1"), key("n/b-3")),
            List.of(range("n/a-2", "n/a-9")));

    ReadConflicts byNode = exact.coarser().orElseThrow();
    ReadConflicts bySpace = byNode.coarser().orElseThrow();

    assertThat(byNode.ranges())
        .containsExactly(range("n/a-1", "n/a-9"), range("n/b-1", "n/b-3\0"), range("s1", "s1\0"));
    assertThat(bySpace.ranges()).containsExactly(range("n/a-1", "n/b-3\0"), range("s1", "s1\0"));
    assertThat(bySpace.coarser()).isEmpty();
  }

  private static Range range(String begin, String end) {
    return new Range(key(begin), key(end));
  }

  private static Key key(String text) {
    return new Key(text.getBytes(UTF_8));
  }
}
