package io.signalbox.server.report;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.zookeeper.data.Id;
import org.jspecify.annotations.Nullable;

/**
 * Asks who or what is busiest, by some measure.
 *
 * @param path counts only what concerns this subtree. Null for all.
 */
public record LoadQuery(By by, Load.Measure measure, @Nullable String path) {
  /** The most sessions, addresses or users that a server names. */
  public static final int MAX_LISTED = 1000;

  public enum By {
    SESSION,
    ADDRESS,
    /** A client counts for each id that it has proved, or else for the empty name. */
    USER,
    PATH
  }

  public LoadQuery {
    // JSON reads a constant that this version lacks as null.
    requireNonNull(by);
    requireNonNull(measure);
  }

  public LoadQuery(By by, Load.Measure measure) {
    this(by, measure, null);
  }

  public String subtree() {
    return path == null ? "/" : path;
  }

  /**
   * One server's answer, in rates a second.
   *
   * @param busiest by their names, a session's being its id in decimal. Paths are as {@link
   *     PathLoads#folded} gives them.
   * @param path the query's
   */
  public record Answer(Load total, Map<String, Load> busiest, @Nullable String path) {}

  /** From the counts of all a server's loops. It takes time for each client that was busy. */
  public Answer answer(List<LoadCount> counts) {
    Load total =
        Load.sum(counts.stream().map(it -> it.perSecond(Load.sum(it.clients.values()))).toList());
    Map<List<Id>, List<String>> users = new HashMap<>(Map.of(List.of(), List.of("")));
    return new Answer(
        total,
        switch (by) {
          case SESSION -> clients(counts, it -> List.of(Long.toString(it.session())));
          case ADDRESS -> clients(counts, it -> List.of(it.credentials().address()));
          case USER ->
              clients(
                  counts,
                  it ->
                      users.computeIfAbsent(
                          it.credentials().proven(),
                          _ -> it.credentials().provenNames().stream().distinct().toList()));
          case PATH -> paths(counts);
        },
        path);
  }

  private Map<String, Load> clients(
      List<LoadCount> counts, Function<LoadCount.Client, List<String>> names) {
    Map<String, Load> all = new HashMap<>();
    for (LoadCount count : counts) {
      count.clients.forEach(
          (client, load) ->
              names.apply(client).forEach(it -> all.merge(it, count.perSecond(load), Load::plus)));
    }
    return all.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Load.busiestFirst(measure)))
        .limit(MAX_LISTED)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static Map<String, Load> paths(List<LoadCount> counts) {
    PathLoads all = new PathLoads();
    for (LoadCount count : counts) {
      count.paths.folded().forEach((path, load) -> all.add(path, count.perSecond(load)));
    }
    return all.folded();
  }
}
