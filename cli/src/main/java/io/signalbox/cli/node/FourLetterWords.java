package io.signalbox.cli.node;

import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** What a server says to the words that an operator may send in place of a handshake. */
final class FourLetterWords {
  private final MeterRegistry meters;

  FourLetterWords(MeterRegistry meters) {
    this.meters = meters;
  }

  Map<String, Supplier<String>> answers() {
    return Map.of("ruok", () -> "imok", "mntr", this::monitor);
  }

  private String monitor() {
    List<String> lines = new ArrayList<>();
    for (Meter meter : meters.getMeters()) {
      for (Measurement measurement : meter.measure()) {
        String name =
            meter.getId().getName() + "_" + measurement.getStatistic().getTagValueRepresentation();
        lines.add(name.replace('.', '_') + "\t" + Math.round(measurement.getValue()) + "\n");
      }
    }
    return String.join("", lines.stream().sorted().toList());
  }
}
