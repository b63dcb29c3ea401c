package io.signalbox.server.inspect;

import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.Permission;
import io.signalbox.server.auth.ZooKeeperPasswords;
import io.signalbox.server.schema.Acls;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.Passwords;
import io.signalbox.server.schema.Paths;
import io.signalbox.server.schema.ReadView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The tree at one version, as far as its ACLs let one viewer see it. A viewer learns of the tree
 * only what a ZooKeeper client with the same ids could learn. Every method may miss.
 */
final class VisibleTree {
  /** The most nodes that one question reads for their ACLs. Paths that need more stay hidden. */
  private static final int MAX_CHECKED = 1024;

  private final ReadView view;
  private final Credentials viewer;
  private final Set<String> checked = new HashSet<>();

  VisibleTree(ReadView view, Credentials viewer) {
    this.view = view;
    this.viewer = viewer;
  }

  ReadView view() {
    return view;
  }

  Credentials viewer() {
    return viewer;
  }

  /** The node, unless it is absent or the viewer may not read it. */
  Optional<Node> readable(String path) {
    return Optional.of(stored(path)).filter(node -> node.exists() && allowsReading(node));
  }

  /** The node at a path that the viewer has named. */
  Node require(String path) {
    requireNotForbidden(path);
    return readable(path)
        .orElseThrow(
            () -> new InspectionFailure(InspectionFailure.Kind.NOT_FOUND, "there is no " + path));
  }

  /** Passes if the viewer may read the node, or there is none. */
  void requireNotForbidden(String path) {
    if (!Paths.isValid(path)) {
      throw new InspectionFailure(
          InspectionFailure.Kind.BAD_QUESTION, "'" + path + "' is not a valid path");
    }
    if (isForbidden(path)) {
      throw new InspectionFailure(
          InspectionFailure.Kind.NOT_ALLOWED, "the ACL of " + path + " does not let you read it");
    }
  }

  /**
   * Whether the viewer may be told of a path that they did not name. A name can be a secret too, so
   * they must be able to find it from the root, one list of children after another.
   */
  boolean mayName(String path) {
    if (viewer.isSuper()) {
      return true;
    }
    List<String> line = new ArrayList<>(List.of(path));
    while (!line.getLast().equals(Paths.ROOT) && line.size() <= MAX_CHECKED) {
      line.add(Paths.parent(line.getLast()));
    }
    if (checked.size() + line.size() > MAX_CHECKED) {
      return false;
    }
    checked.addAll(line);
    return line.stream().noneMatch(this::isForbidden);
  }

  /**
   * A session's id, for a viewer who did not read it in a Stat. Only a super user is told one from
   * which the password follows.
   */
  Optional<String> nameOfSession(long id) {
    boolean isSecret =
        !viewer.isSuper()
            && Passwords.accept(
                view.get(view.tables().sessions().state(id)).password(), ZooKeeperPasswords.of(id));
    return isSecret ? Optional.empty() : Optional.of(Ids.text(id));
  }

  static String child(String parent, String name) {
    return parent.equals(Paths.ROOT) ? parent + name : parent + "/" + name;
  }

  private boolean isForbidden(String path) {
    Node node = stored(path);
    return node.exists() && !allowsReading(node);
  }

  private boolean allowsReading(Node node) {
    return Acls.allow(node.identity().acl(), Permission.READ, viewer);
  }

  private Node stored(String path) {
    return view.get(view.tables().nodes().node(path));
  }
}
