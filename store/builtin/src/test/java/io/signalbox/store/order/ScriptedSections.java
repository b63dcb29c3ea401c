package io.signalbox.store.order;

import io.signalbox.store.protocol.OwnSections;
import io.signalbox.store.protocol.Section;
import io.signalbox.store.protocol.SectionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A log of sections that is synced only when the test says so. */
final class ScriptedSections implements OwnSections {
  final List<Section> logged = new ArrayList<>();
  int synced;
  long keptRound;
  boolean isDamaged;

  @Override
  public Optional<Logged> find(SectionId id) {
    return IntStream.range(0, logged.size())
        .filter(i -> logged.get(i).id().equals(id))
        .mapToObj(i -> new Logged(logged.get(i), i + 1))
        .findAny();
  }

  @Override
  public long syncedCount() {
    return synced;
  }

  @Override
  public void onLacking() {}

  @Override
  public void syncFor(long round) {}

  @Override
  public void keepAfter(long round) {
    keptRound = round;
  }

  @Override
  public void whenChecked(Runnable done) {
    done.run();
  }

  @Override
  public void recover(List<SectionId> ids, Consumer<Recovered> done) {
    logged.subList(synced, logged.size()).clear();
    done.accept(new Recovered(List.copyOf(logged), isDamaged));
  }
}
