package io.signalbox.server.inspect;

import io.signalbox.server.peers.Inquiry;
import io.signalbox.server.peers.Servers;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Ids;
import io.signalbox.server.slow.Cause;
import io.signalbox.server.slow.SlowQuery;
import io.signalbox.server.slow.SlowRequest;
import io.signalbox.server.slow.Stage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The slowest requests of all servers.
 *
 * @param thresholdMillis the lowest of any server's, or zero if none notes slow requests
 * @param counts of all that were slow, whether kept or not, and of any cause
 * @param kept how many can be listed, on this page and the others
 * @param unanswered the servers whose requests are left out
 */
public record Slowest(
    long thresholdMillis,
    Map<Cause, Long> counts,
    int kept,
    List<Row> requests,
    List<String> unanswered) {

  /**
   * As in {@link SlowRequest}.
   *
   * @param session absent if the viewer could take the session over with its id
   * @param path absent if the viewer may not be told of it
   * @param stages in milliseconds
   */
  public record Row(
      long atMillis,
      double millis,
      String server,
      Optional<String> session,
      String client,
      List<String> users,
      String operation,
      Optional<String> path,
      String result,
      Map<Stage, Double> stages,
      Cause cause,
      String reason) {}

  /**
   * It may miss.
   *
   * @param skipped how many of the slowest are on earlier pages. The query's limit includes them.
   * @param tree absent if the store does not answer. Only a super user is then told names.
   */
  static Slowest of(
      SlowQuery query,
      int skipped,
      Servers.Replies replies,
      boolean isSuper,
      Optional<VisibleTree> tree) {
    Map<Cause, Long> counts = new EnumMap<>(Cause.class);
    List<Map.Entry<String, SlowRequest>> all = new ArrayList<>();
    long threshold = 0;
    int kept = 0;
    for (Inquiry.Reply reply : replies.byServer().values()) {
      SlowQuery.Answer answer = reply.givenSlow();
      answer.counts().forEach((cause, count) -> counts.merge(cause, count, Long::sum));
      answer.slowest().forEach(it -> all.add(Map.entry(reply.name(), it)));
      kept += answer.kept();
      long its = answer.thresholdMillis();
      threshold = threshold == 0 || its == 0 ? threshold + its : Math.min(threshold, its);
    }
    List<Map.Entry<String, SlowRequest>> page =
        all.stream()
            .sorted(
                Map.Entry.<String, SlowRequest>comparingByValue(SlowQuery.SLOWEST_FIRST)
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(Math.min(query.limit(), SlowQuery.MAX_LISTED))
            .skip(skipped)
            .toList();
    List<String> paths = page.stream().map(it -> it.getValue().path()).toList();
    // Which ACLs lie above a path that is not valid cannot be told.
    List<String> valid = paths.stream().filter(Paths::isValid).toList();
    List<String> nameable =
        isSuper ? paths : tree.map(it -> it.sift(valid, path -> path).nameable()).orElse(List.of());
    List<Row> rows = new ArrayList<>();
    for (Map.Entry<String, SlowRequest> each : page) {
      SlowRequest request = each.getValue();
      Optional<String> session =
          isSuper
              ? Optional.of(Ids.text(request.session()))
              : tree.flatMap(it -> it.nameOfSession(request.session()));
      rows.add(
          row(
              each.getKey(),
              request,
              session,
              Optional.of(request.path()).filter(nameable::contains)));
    }
    return new Slowest(
        threshold, counts, Math.min(kept, SlowQuery.MAX_LISTED), rows, replies.unanswered());
  }

  private static Row row(
      String server, SlowRequest request, Optional<String> session, Optional<String> path) {
    Map<Stage, Double> stages = new EnumMap<>(Stage.class);
    request.stages().forEach((stage, micros) -> stages.put(stage, micros / 1e3));
    return new Row(
        request.atMillis(),
        request.micros() / 1e3,
        server,
        session,
        request.client(),
        request.users(),
        request.operation(),
        path,
        request.result(),
        stages,
        request.cause(),
        request.reason());
  }
}
