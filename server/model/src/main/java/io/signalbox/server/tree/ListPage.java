package io.signalbox.server.tree;

import io.signalbox.protocol.ChildrenPage;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.keys.Hashes;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Node;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Lists the children that follow a name, at a cost that does not depend on how many there are.
 *
 * <p>LinkedIn's client can hand back only a number, so a cursor is a hash of the last child's path.
 * A server that remembers the path names it in the request. Any other has to find it among all the
 * children. See journal/decisions/clients/listing-with-a-cursor.md.
 */
public record ListPage(Request.ListPage request) implements ReadOperation {
  /** What a stock client accepts, less the rest of the reply. */
  private static final int MAX_NAMES_BYTES = 0xfffff - 1024;

  /** So many of the longest names can be read. Their mean length tells how many more will fit. */
  private static final int FIRST_NAMES = 2000;

  /** So many names are searched in about a quarter of a second. */
  private static final int MAX_SEARCHED_NAMES = 500_000;

  /** Negative, so that no czxid is taken for one, and neither -1 nor the least of all. */
  public static long cursorAfter(String childPath) {
    return Long.MIN_VALUE + 1 + (Hashes.of(childPath) >>> 2);
  }

  /** Whether it goes on from a name that it does not know. */
  public boolean lacksName() {
    return request.after().isEmpty()
        && request.cursor() < ChildrenPage.END
        && request.cursor() != Long.MIN_VALUE;
  }

  public String path() {
    return Read.pathOf(request);
  }

  /** A positive cursor asks for the children created since a zxid, which no key can tell. */
  private boolean isValid() {
    return request.limit() > 0
        && (request.cursor() <= 0 || !request.after().isEmpty())
        && Paths.sizeBytes(path()) + Paths.sizeBytes(request.after()) <= Paths.MAX_PATH_BYTES;
  }

  @Override
  public void want(Tree tree) {
    if (isValid() && Paths.isValid(path())) {
      tree.want(path());
      if (!lacksName() && !tree.view().hasNode(path())) {
        tree.childrenAfter(path(), request.after(), firstCount());
      }
    }
  }

  /** One more than is listed tells whether the page is the last. */
  private int firstCount() {
    return Math.min(request.limit(), FIRST_NAMES) + 1;
  }

  @Override
  public Reply answer(Tree tree, Caller caller) {
    if (!isValid()) {
      return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
    }
    Node node = tree.visible(path());
    ErrorCode error = Read.checkReadable(node, caller);
    if (error != ErrorCode.OK) {
      return Reply.refusal(error);
    }
    String after = lacksName() ? findName(node, tree) : request.after();
    if (after == null) {
      return Reply.refusal(ErrorCode.BAD_ARGUMENTS);
    }
    Stat stat = tree.versionSkips().shown(node).stat();
    List<String> names = new ArrayList<>();
    long bytes = 0;
    for (int count = firstCount(); ; ) {
      tree.view().expect(ReadView.weightOf(0, Math.min(count, node.children().count())));
      List<String> more = tree.childrenAfter(path(), after, count);
      for (String name : more) {
        bytes += Integer.BYTES + Paths.sizeBytes(name);
        if (names.size() == request.limit() || bytes > MAX_NAMES_BYTES) {
          long cursor = cursorAfter(Paths.child(path(), names.getLast()));
          return new ChildrenPage(names, stat, cursor).reply();
        }
        names.add(name);
      }
      if (more.size() < count) {
        return new ChildrenPage(names, stat, ChildrenPage.END).reply();
      }
      after = names.getLast();
      long fitting = (MAX_NAMES_BYTES - bytes) * names.size() / bytes + FIRST_NAMES / 16;
      count = (int) Math.min(request.limit() - names.size(), fitting) + 1;
    }
  }

  /** Null if that child has gone, or there are too many. */
  private @Nullable String findName(Node parent, Tree tree) {
    if (parent.children().count() > MAX_SEARCHED_NAMES) {
      return null;
    }
    tree.view().expect(ReadView.weightOf(0, parent.children().count()));
    for (String name : tree.childrenAfter(path(), "", Integer.MAX_VALUE)) {
      if (cursorAfter(Paths.child(path(), name)) == request.cursor()) {
        return name;
      }
    }
    return null;
  }
}
