package io.signalbox.simulator;

import static io.signalbox.simulator.Episodes.HOLDS_MESSAGES;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Store;
import io.signalbox.fakes.ModelStore;
import io.signalbox.history.Reach;
import io.signalbox.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** The model store, which does all that the contract allows and the built-in store seldom does. */
final class ModelBackend implements Backend {
  /** The longest that the model takes to report a failure. */
  private static final Duration FAILURE_PAUSE = Duration.ofMillis(500);

  private final World world;
  private final ModelStore store;
  private final Map<String, List<ModelStore.Handle>> handles = new LinkedHashMap<>();
  private boolean partlyOut;

  ModelBackend(World world) {
    this.world = world;
    this.store = new ModelStore(world.simulation());
    store.setMaxDelay(world.shape().maxNetworkDelay());
    if (world.dice().oneIn(3)) {
      store.conflictByGroup();
    }
  }

  @Override
  public Store connect(String host, Loop loop) {
    ModelStore.Handle handle = store.connect(loop);
    handles.computeIfAbsent(host, _ -> new ArrayList<>()).add(handle);
    return handle;
  }

  @Override
  public List<StoreMachine> machines() {
    return List.of();
  }

  @Override
  public List<Fault> faults(Episodes episodes) {
    List<Fault> faults = new ArrayList<>();
    faults.add(new Fault("store outage", () -> beginOutage(episodes)));
    faults.add(new Fault("partial outage", () -> beginPartialOutage(episodes)));
    faults.add(new Fault("slow syncs", () -> slowSyncs(episodes)));
    faults.add(new Fault("cut from store", () -> cut(episodes)));
    for (ModelStore.Fault fault : ModelStore.Fault.values()) {
      String name = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      faults.add(new Fault(name, () -> makeLikely(episodes, name, fault)));
    }
    return faults;
  }

  @Override
  public boolean isWhole() {
    return true;
  }

  private void beginOutage(Episodes episodes) {
    store.setOutage(true);
    begin(episodes, "store outage", "for all", Duration.ZERO, () -> store.setOutage(false));
  }

  /** Of the sessions' state, as on FoundationDB, or of one replica set in two. */
  private void beginPartialOutage(Episodes episodes) {
    if (partlyOut) {
      return;
    }
    partlyOut = true;
    Predicate<Key> none = _ -> false;
    boolean ofReads = world.dice().oneIn(2);
    store.setPartialOutage(
        ofReads ? key -> key.length() > 0 && key.bytes()[0] == 's' : none,
        ofReads ? none : key -> key.group().hashCode() % 2 == 0);
    episodes.noteOutage(
        episodes.begin(
            "partial outage",
            ofReads ? "of reads" : "of writes",
            Reach.STORE,
            HOLDS_MESSAGES,
            world.dice().millis(2000, 12_000),
            FAILURE_PAUSE,
            () -> {
              partlyOut = false;
              store.setPartialOutage(none, none);
            }));
  }

  /** The promise of a prompt cleanup makes no allowance for syncs as short as these. */
  private void slowSyncs(Episodes episodes) {
    Duration sync = world.dice().millis(300, 420);
    store.setSyncTime(sync);
    episodes.begin(
        "slow syncs",
        "of " + sync.toMillis() + " ms",
        Reach.slowDisks(sync),
        0,
        world.dice().millis(10_000, 25_000),
        sync.multipliedBy(2),
        () -> store.setSyncTime(Duration.ZERO));
  }

  private void cut(Episodes episodes) {
    String host = world.dice().among(List.copyOf(handles.keySet()));
    List<ModelStore.Handle> victims = List.copyOf(handles.get(host));
    victims.forEach(handle -> handle.setCut(true));
    episodes.begin(
        "cut from store",
        host,
        Episodes.reachOf(List.of(host)),
        0,
        world.dice().millis(200, 10_000),
        FAILURE_PAUSE,
        () -> victims.forEach(handle -> handle.setCut(false)));
  }

  private void makeLikely(Episodes episodes, String name, ModelStore.Fault fault) {
    int percent = world.dice().scaled(3, 40);
    store.setProbability(fault, percent / 100.0);
    Duration lateness =
        fault == ModelStore.Fault.UNKNOWN_AND_LATE
            ? Limits.VERSION_LIFETIME.multipliedBy(2)
            : Duration.ZERO;
    begin(episodes, name, percent + "%", lateness, () -> store.setProbability(fault, 0));
  }

  private void begin(
      Episodes episodes, String kind, String victim, Duration lateness, Runnable undo) {
    Duration duration = world.dice().millis(200, 10_000);
    episodes.begin(
        kind, victim, Reach.STORE, HOLDS_MESSAGES, duration, FAILURE_PAUSE.plus(lateness), undo);
  }
}
