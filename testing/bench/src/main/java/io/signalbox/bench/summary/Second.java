package io.signalbox.bench.summary;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.signalbox.bench.report.Calm;
import io.signalbox.bench.report.Latency;
import io.signalbox.bench.run.Meter;
import java.util.stream.Stream;

/** One point of a timeline of {@code fleet}, with the rate of writes that was then offered. */
record Second(JsonObject json, int offered) {
  static Stream<Second> allOf(JsonObject stage) {
    int offered = stage.get(Result.OFFERED).getAsInt();
    return stage.getAsJsonArray("timeline").asList().stream()
        .map(point -> new Second(point.getAsJsonObject(), offered));
  }

  /** In seconds since 1970. */
  double end() {
    return json.get("endMillis").getAsLong() / 1000.0;
  }

  double length() {
    return json.get("seconds").getAsDouble();
  }

  double p99Ms() {
    return Calm.p99Of(latency(Meter.WRITE), latency(Meter.READ));
  }

  double writesDue() {
    return offered * length();
  }

  /** Those that failed or were never sent have ended too. */
  long writesEnded() {
    return latency(Meter.WRITE).count();
  }

  long count(String name) {
    JsonObject counts = json.getAsJsonObject("counts");
    return counts.has(name) ? counts.get(name).getAsLong() : 0;
  }

  Latency latency(String name) {
    JsonObject all = json.getAsJsonObject("latencies");
    return new Gson().fromJson(all.has(name) ? all.get(name) : new JsonObject(), Latency.class);
  }
}
