package io.signalbox.server;

import io.signalbox.runtime.Loop;
import io.signalbox.server.lifecycle.ConnectionRegistry;
import io.signalbox.server.report.LoadCount;
import io.signalbox.server.report.LoadQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Has a server's loops count their load for a second, when somebody asks. All who ask meanwhile
 * about the same subtree share that second, and others wait their turn. Any thread may call, and is
 * answered on the meter's loop, which serves no client.
 */
final class LoadMeter {
  /** Whoever asked about yet another would have given up before its turn, and gets no answer. */
  private static final int MAX_SUBTREES = 3;

  private final Loop loop;
  private final ServingLoops serving;

  /** By subtree. The first is being counted. */
  private final SequencedMap<String, List<Consumer<List<LoadCount>>>> askers =
      new LinkedHashMap<>();

  LoadMeter(Loop loop, List<ConnectionRegistry> registries) {
    this.loop = loop;
    this.serving = new ServingLoops(loop, registries);
  }

  void measure(LoadQuery query, Consumer<LoadQuery.Answer> done) {
    loop.execute(
        () -> {
          boolean isIdle = askers.isEmpty();
          if (askers.size() < MAX_SUBTREES
              || query.path() == null
              || askers.containsKey(query.subtree())) {
            askers
                .computeIfAbsent(query.subtree(), _ -> new ArrayList<>())
                .add(counts -> done.accept(query.answer(counts)));
          }
          if (isIdle) {
            countNext();
          }
        });
  }

  private void countNext() {
    if (!askers.isEmpty()) {
      String subtree = askers.firstEntry().getKey();
      serving.<LoadCount>ask((registry, done) -> registry.countLoad(subtree, done), this::tell);
    }
  }

  private void tell(List<LoadCount> counts) {
    List<Consumer<List<LoadCount>>> answered = askers.pollFirstEntry().getValue();
    countNext();
    answered.forEach(asker -> asker.accept(counts));
  }
}
