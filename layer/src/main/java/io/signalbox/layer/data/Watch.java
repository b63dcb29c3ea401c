package io.signalbox.layer.data;

import io.signalbox.wire.EventType;
import io.signalbox.wire.Request;
import java.util.List;
import java.util.Optional;

/** What a session can wait for. As in ZooKeeper, exists and getData share one watch. */
public record Watch(Kind kind, String path) implements Comparable<Watch> {
  public enum Kind {
    DATA,
    CHILDREN
  }

  public static Watch data(String path) {
    return new Watch(Kind.DATA, path);
  }

  public static Watch children(String path) {
    return new Watch(Kind.CHILDREN, path);
  }

  /** Keeps a hash map quick even if a client picks paths whose hashes collide. */
  @Override
  public int compareTo(Watch other) {
    return kind != other.kind ? kind.compareTo(other.kind) : path.compareTo(other.path);
  }

  /** The watch that the request asks for. One on an impossible path could never fire. */
  public static Optional<Watch> askedFor(Request request) {
    Watch watch =
        switch (request) {
          case Request.Exists exists when exists.watch() -> data(exists.path());
          case Request.GetData get when get.watch() -> data(get.path());
          case Request.GetChildren get when get.watch() -> children(get.path());
          default -> null;
        };
    return watch != null && Paths.isValid(watch.path) ? Optional.of(watch) : Optional.empty();
  }

  /** The watches that an event fires. */
  public static List<Watch> firedBy(EventType type, String path) {
    return switch (type) {
      case CREATED, DATA_CHANGED -> List.of(data(path));
      case CHILDREN_CHANGED -> List.of(children(path));
      case DELETED -> List.of(data(path), children(path));
    };
  }
}
