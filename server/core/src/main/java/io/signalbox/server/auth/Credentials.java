package io.signalbox.server.auth;

import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.data.Id;

/**
 * The ids that one connection has proved. It is immutable, and goes with each of the connection's
 * write batches, so whichever server decides a write judges it by the same ids.
 */
public record Credentials(List<Id> ids) {
  public static final Credentials NONE = new Credentials(List.of());

  /** Some dozens of ids. They travel with every forwarded write, and any ACL may copy them. */
  public static final int MAX_CHARS = 4096;

  /** Passes every check. No ACL can name it. */
  static final Id SUPER = new Id("super", "");

  public Credentials {
    ids = List.copyOf(ids);
  }

  Credentials with(Id id) {
    return ids.contains(id)
        ? this
        : new Credentials(Stream.concat(ids.stream(), Stream.of(id)).toList());
  }

  public boolean isSuper() {
    return ids.contains(SUPER);
  }

  /** Whether an entry of an ACL that names this id applies. */
  public boolean areNamedBy(Id entry) {
    if (Schemes.isAnyone(entry)) {
      return true;
    }
    for (Id held : ids) {
      if (Schemes.matches(held, entry)) {
        return true;
      }
    }
    return false;
  }

  /** What the scheme "auth" stands for in an ACL: the ids that took a secret to get. */
  public List<Id> proven() {
    return ids.stream().filter(Schemes::isProof).toList();
  }

  /** The {@linkplain #proven proven} ids as an operator may see them, without their secrets. */
  public List<String> provenNames() {
    return proven().stream().map(id -> id.getScheme() + ":" + Schemes.publicUserOf(id)).toList();
  }

  /** The address that the connection came from. */
  public String address() {
    return ids.stream()
        .filter(id -> id.getScheme().equals(Schemes.IP))
        .map(Id::getId)
        .findFirst()
        .orElse("");
  }

  public int chars() {
    return ids.stream().mapToInt(id -> id.getScheme().length() + id.getId().length()).sum();
  }

  /** A digest is enough to guess its password from. */
  @Override
  public String toString() {
    return ids.stream()
        .map(id -> id.getScheme() + ":" + Schemes.publicUserOf(id))
        .toList()
        .toString();
  }
}
