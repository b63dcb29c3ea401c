package io.signalbox.cli.monitor;

import io.signalbox.cli.common.Json;
import io.signalbox.server.slow.SlowRequest;
import java.time.Instant;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a slow request to the node's log, as one line. What a client chose is quoted as JSON. */
public final class SlowLines {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLines.class);

  private SlowLines() {}

  public static void write(SlowRequest request) {
    LOG.info("Slow request: {}", fieldsOf(request));
  }

  static String fieldsOf(SlowRequest request) {
    StringBuilder line = new StringBuilder();
    line.append("ms=").append(request.micros() / 1000);
    line.append(" cause=").append(word(request.cause()));
    line.append(" op=").append(request.operation());
    line.append(" path=").append(Json.string(request.path()));
    line.append(" session=0x").append(Long.toHexString(request.session()));
    line.append(" client=").append(request.client());
    request.users().forEach(user -> line.append(" user=").append(Json.string(user)));
    line.append(" result=").append(request.result());
    line.append(" ended=").append(Instant.ofEpochMilli(request.atMillis()));
    request
        .stages()
        .forEach(
            (stage, micros) ->
                line.append(String.format(Locale.ROOT, " %s_ms=%.1f", word(stage), micros / 1e3)));
    if (request.others() > 0) {
      line.append(" others=").append(request.others());
    }
    return line.append(" reason=").append(Json.string(request.reason())).toString();
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
