package io.signalbox.server.slow;

import io.signalbox.protocol.Request;
import io.signalbox.runtime.Address;
import io.signalbox.server.auth.Credentials;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A request as its loop saw it, before anything is known of the cause. It holds no data. */
public final class Sample {
  /** Clients choose how long paths and names are. */
  private static final int MAX_CHARS = 256;

  private static final int MAX_USERS = 4;

  private final long session;
  private final Address client;
  private final Credentials credentials;
  private final String operation;
  private final String path;
  private final String result;
  private final Stopwatch times;

  /** How many were left out in its place. */
  long others;

  /** It takes the stopwatch over. */
  public Sample(
      long session,
      Address client,
      Credentials credentials,
      Request request,
      String result,
      Stopwatch times) {
    this.session = session;
    this.client = client;
    this.credentials = credentials;
    this.operation = operationOf(request);
    this.path = shortened(pathOf(request));
    this.result = result;
    this.times = times;
  }

  public Stopwatch times() {
    return times;
  }

  SlowRequest explained(Blame.Verdict verdict, long atMillis) {
    Map<Stage, Long> stages = new EnumMap<>(Stage.class);
    for (Stage stage : Stage.values()) {
      if (times.nanos(stage) >= 1000) {
        stages.put(stage, times.nanos(stage) / 1000);
      }
    }
    return new SlowRequest(
        atMillis,
        times.totalNanos() / 1000,
        session,
        client.toString(),
        credentials.provenNames().stream().limit(MAX_USERS).map(Sample::shortened).toList(),
        operation,
        path,
        result,
        stages,
        verdict.cause(),
        verdict.reason(),
        others);
  }

  private static String shortened(String text) {
    if (text.length() <= MAX_CHARS) {
      return text;
    }
    int end = Character.isHighSurrogate(text.charAt(MAX_CHARS - 1)) ? MAX_CHARS - 1 : MAX_CHARS;
    return text.substring(0, end) + "...";
  }

  private static String operationOf(Request request) {
    String name = request.getClass().getSimpleName();
    return Character.toLowerCase(name.charAt(0)) + name.substring(1);
  }

  private static String pathOf(Request request) {
    return switch (request) {
      case Request.Multi multi -> firstPathOf(multi.steps());
      case Request.MultiRead multi -> firstPathOf(multi.steps());
      case Request.Step step -> step.path();
      case Request.SetAcl set -> set.path();
      case Request.Read read -> read.path();
      default -> "";
    };
  }

  private static String firstPathOf(List<? extends Request> steps) {
    return steps.isEmpty() ? "" : pathOf(steps.getFirst());
  }
}
