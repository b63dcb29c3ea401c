package io.signalbox.foundationdb;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks that no process was started with knobs that let a commit batch outgrow the {@link
 * VersionstampMapping}. The defaults do not: a proxy closes a batch at 100,000 bytes, and counts
 * more than 400 for any transaction.
 */
final class BatchKnobs {
  private static final String COMMAND = "command_line";
  private static final String BYTES = "commit_transaction_batch_bytes_max";
  private static final String COUNT = "commit_transaction_batch_count_max";
  private static final double DEFAULT_BYTES = 100_000;
  private static final double DEFAULT_COUNT = 32_768;

  private BatchKnobs() {}

  /** Takes the {@code processes} of FoundationDB's status. */
  static void check(JsonObject processes) {
    for (Map.Entry<String, JsonElement> entry : processes.entrySet()) {
      JsonObject process = entry.getValue().getAsJsonObject();
      if (process.has(COMMAND) && !isBounded(process)) {
        throw new FoundationDbException(
            "FoundationDB's process %s has %s raised, so zxids could overflow: also give it"
                    .formatted(process.get("address").getAsString(), BYTES)
                + " --knob_%s=%d".formatted(COUNT, VersionstampMapping.MAX_BATCH));
      }
    }
  }

  /** Whether the status shows the processes that now make the batches, and all of them are safe. */
  static boolean boundEveryProxy(JsonObject processes) {
    List<JsonObject> proxies = proxiesAmong(processes);
    return !proxies.isEmpty() && proxies.stream().allMatch(it -> it.has(COMMAND) && isBounded(it));
  }

  static boolean showUnboundedProxy(JsonObject processes) {
    return proxiesAmong(processes).stream().anyMatch(it -> it.has(COMMAND) && !isBounded(it));
  }

  private static List<JsonObject> proxiesAmong(JsonObject processes) {
    return processes.asMap().values().stream()
        .map(JsonElement::getAsJsonObject)
        .filter(process -> StatusMonitor.roles("commit_proxy", process).findAny().isPresent())
        .toList();
  }

  private static boolean isBounded(JsonObject process) {
    String command = process.get(COMMAND).getAsString();
    return knob(command, BYTES, DEFAULT_BYTES) <= DEFAULT_BYTES
        || knob(command, COUNT, DEFAULT_COUNT) <= VersionstampMapping.MAX_BATCH;
  }

  /** FoundationDB reads more spellings than we do, such as hexadecimal. Those may be anything. */
  private static double knob(String command, String name, double byDefault) {
    Matcher given =
        Pattern.compile("knob_" + name + "[= ]+(\\S+)")
            .matcher(command.toLowerCase(Locale.ROOT).replace('-', '_'));
    double value = byDefault;
    while (given.find()) {
      boolean isPlain = given.group(1).matches("[1-9][0-9]*(\\.[0-9]+)?(e[0-9]+)?");
      value = isPlain ? Double.parseDouble(given.group(1)) : Double.POSITIVE_INFINITY;
    }
    return value;
  }
}
