package io.signalbox.cli.pod;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.store.Statuses;
import io.signalbox.store.StoreStatus;
import io.signalbox.store.protocol.Rounds;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deleted pod's hook, look by look. Node 0 is down at first, so the other two are needed. */
class DepartureTest {
  private static final int LONG = 10_000;
  private static final String DELETED = "'deletionTimestamp': 'now'";

  private final List<Integer> running = new ArrayList<>(List.of(1, 2));
  private final Departure hook = hookOf(2);
  private long period = 1;
  private boolean serversRun = true;
  private boolean hookIsDeaf;
  private int refusal;
  private int setStatus = 200;
  private String set = "{'spec': {'replicas': 3}}";
  private KubernetesApi.Answer namespace = answer(200, "{'metadata': {}}");
  private String owners = "[{'kind': 'StatefulSet'}]";

  @Test
  void aNeededPodIsHeldForLongAndThenGoesAsSoonAsItIsSpare() {
    assertThat(goesWithin(LONG)).isFalse();
    running.addFirst(0);
    assertThat(goesWithin(1)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403, 500, 503})
  void aRefusalIsNoUninstall(int status) {
    refusal = status;
    assertThat(goesWithin(LONG)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403})
  void anUninstallThatTookTheRightsEndsOnceTheServersAreGone(int status) {
    refusal = status;
    serversRun = false;
    assertThat(goesWithin(20)).isTrue();
  }

  @Test
  void anUninstallThatTookTheRightsAndTheNamesEnds() {
    refusal = 401;
    hookIsDeaf = true;
    assertThat(goesWithin(35)).isTrue();
  }

  @Test
  void aPodGoesAtOnceWithItsSet() {
    deleteSet();
    assertThat(goesWithin(1)).isTrue();
  }

  @Test
  void aPodGoesAtOnceWithItsNamespace() {
    namespace = answer(200, "{'metadata': {%s}}".formatted(DELETED));
    assertThat(goesWithin(1)).isTrue();
  }

  @Test
  void aRoleThatHidesTheNamespaceChangesNothingElse() {
    namespace = answer(403, "{}");
    assertThat(goesWithin(100)).isFalse();
    running.addFirst(0);
    assertThat(goesWithin(1)).isTrue();
  }

  @Test
  void anOrphanIsHeldForAsLongAsServersUseTheStore() {
    set =
        "{'metadata': {%s, 'finalizers': ['orphan']}, 'spec': {'replicas': 3}}".formatted(DELETED);
    assertThat(goesWithin(100)).isFalse();
    owners = "[]";
    deleteSet();
    assertThat(goesWithin(100)).isFalse();

    serversRun = false;
    assertThat(goesWithin(20)).isTrue();
  }

  @Test
  void aStoreThatIsOutLetsItsPodsBeReplaced() {
    running.removeFirst();
    assertThat(goesWithin(25)).isFalse();
    assertThat(goesWithin(10)).isTrue();
  }

  @Test
  void aSurplusPodKeepsItsDataInAStoreThatIsOut() {
    set = "{'spec': {'replicas': 2}}";
    running.removeFirst();
    assertThat(goesWithin(LONG)).isFalse();
  }

  @Test
  void aHookThatHearsNobodyHoldsALiveNodeButNotADeadOne() {
    hookIsDeaf = true;
    assertThat(goesWithin(LONG)).isFalse();
    running.clear();
    assertThat(goesWithin(35)).isTrue();
  }

  /** A node that was let go runs on for five looks. */
  @Test
  void podsWhoseTokensHaveExpiredTakeTurnsAllTheSame() {
    Departure other = hookOf(1);
    assertThat(hook.look()).isPresent();
    assertThat(other.look()).isPresent();
    refusal = 401;
    running.addFirst(0);

    List<Departure> held = new ArrayList<>(List.of(hook, other));
    int looksSinceFirstWent = 0;
    for (int look = 0; look < 200 && looksSinceFirstWent < 5; look++) {
      period++;
      held.removeIf(it -> it.look().isEmpty());
      looksSinceFirstWent += held.size() < 2 ? 1 : 0;
    }

    assertThat(held).hasSize(1);
  }

  private void deleteSet() {
    setStatus = 404;
    set = "{}";
  }

  private boolean goesWithin(int looks) {
    for (int look = 0; look < looks; look++) {
      period++;
      if (hook.look().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private Departure hookOf(int node) {
    Departure.Store store =
        new Departure.Store() {
          @Override
          public StoreStatus status() {
            return Statuses.of(hookIsDeaf ? List.of() : running, Rounds.firstOfPeriod(period));
          }

          @Override
          public void remove(int node) {
            throw new CommandFailure("nothing has moved for a minute");
          }

          @Override
          public OptionalLong lastTick() {
            return OptionalLong.of(serversRun ? period : 0);
          }

          @Override
          public boolean isOwnNodeLive() {
            return running.contains(node);
          }
        };
    return new Departure(
        store,
        Statuses.address(node),
        new StorePod((_, path, _) -> answerTo(path), "zk", "store-" + node));
  }

  private KubernetesApi.Answer answerTo(String path) {
    if (refusal != 0) {
      return answer(refusal, "{}");
    } else if (path.equals("/api/v1/namespaces/zk")) {
      return namespace;
    } else if (path.contains("/statefulsets/")) {
      return answer(setStatus, set);
    } else if (path.contains("/pods/")) {
      return answer(
          200, "{'metadata': {%s, 'uid': 'a', 'ownerReferences': %s}}".formatted(DELETED, owners));
    }
    return answer(200, "{'metadata': {'resourceVersion': '1'}}");
  }

  private static KubernetesApi.Answer answer(int status, String json) {
    return new KubernetesApi.Answer(status, JsonParser.parseString(json).getAsJsonObject());
  }
}
