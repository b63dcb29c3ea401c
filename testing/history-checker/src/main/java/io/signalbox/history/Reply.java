package io.signalbox.history;

import io.signalbox.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.zookeeper.data.Stat;

/** An answer, with a result for each step. A failed multi bears the error of its failing step. */
public record Reply(long zxid, int error, List<Result> results) {
  /** What a client tells its caller when the connection ends first: CONNECTIONLOSS. */
  public static final Reply LOST = new Reply(0, -4, List.of());

  public boolean isOk() {
    return error == 0;
  }

  public boolean is(ErrorCode code) {
    return error == code.code();
  }

  /** Whether it tells what came of the request. Errors about the session or system do not. */
  public boolean isDecided() {
    return isOk()
        || is(ErrorCode.NO_NODE)
        || is(ErrorCode.NODE_EXISTS)
        || is(ErrorCode.BAD_VERSION)
        || is(ErrorCode.NOT_EMPTY)
        || is(ErrorCode.QUOTA_EXCEEDED)
        || is(ErrorCode.NO_WATCHER)
        || is(ErrorCode.NO_AUTH)
        || is(ErrorCode.NO_CHILDREN_FOR_EPHEMERALS);
  }

  public Result first() {
    return results.getFirst();
  }

  /** The data that came with this very Stat, or null. */
  public String dataBeside(Stat stat) {
    return results.stream()
        .flatMap(it -> Stream.concat(Stream.of(it), it.below.values().stream()))
        .filter(it -> it.stat == stat && it.data != null)
        .map(Result::data)
        .findFirst()
        .orElse(null);
  }

  /**
   * What a step returned. Parts that the operation does not return are null. Names are sorted.
   *
   * @param below what it shows of other nodes, by their paths
   */
  public record Result(
      int error,
      String path,
      String data,
      Stat stat,
      List<String> children,
      Map<String, Result> below) {
    public Result(int error, String path, String data, Stat stat, List<String> children) {
      this(error, path, data, stat, children, Map.of());
    }

    public static Result of(int error) {
      return new Result(error, null, null, null, null);
    }
  }
}
