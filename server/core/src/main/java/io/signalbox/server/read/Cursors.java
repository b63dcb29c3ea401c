package io.signalbox.server.read;

import io.signalbox.protocol.Call;
import io.signalbox.protocol.ChildrenPage;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Link;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.tree.ListPage;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The children with which the latest {@linkplain ListPage pages} ended, by their cursors. A loop
 * keeps those of all its clients. A connection also keeps where each of its own listings has got
 * to, so that no other client's pages can push that out.
 */
public final class Cursors {
  private static final int LOOP_BYTES = 2 << 20;
  private static final int ENTRY_BYTES = 128;

  private final LinkedHashMap<Long, String> paths = new LinkedHashMap<>();
  private final int maxBytes;
  private int bytes;

  private Cursors(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  static Cursors ofALoop() {
    return new Cursors(LOOP_BYTES);
  }

  /** No budget counts them, so they are as small as what any connection may hold. */
  public static Cursors ofAConnection() {
    return new Cursors(Link.GRAIN_BYTES);
  }

  /** A step's calls, with the name for its cursor if it asks for a page, and that is known. */
  List<Call> resolve(ReadStep step) {
    Call call = step.calls().getFirst();
    if (call.request() instanceof Request.ListPage page
        && new ListPage(page).lacksName()
        && step.cursors().paths.getOrDefault(page.cursor(), paths.get(page.cursor()))
            instanceof String last
        && Paths.parent(last).equals(new ListPage(page).path())) {
      var named =
          new Request.ListPage(
              page.path(), page.limit(), page.cursor(), page.watch(), Paths.name(last));
      return List.of(new Call(call.xid(), named, call.sizeBytes(), call.weightBytes()));
    }
    return step.calls();
  }

  void remember(ReadStep step, Reply reply) {
    if (step.calls().getFirst().request() instanceof Request.ListPage page && reply.isOk()) {
      step.cursors().remove(page.cursor());
      if (ChildrenPage.resumesAfter(reply) instanceof String name) {
        String path = Paths.child(new ListPage(page).path(), name);
        step.cursors().add(path);
        add(path);
      }
    }
  }

  /** The newest stays, however long it is. */
  private void add(String path) {
    if (paths.putLast(ListPage.cursorAfter(path), path) == null) {
      bytes += sizeBytes(path);
    }
    while (bytes > maxBytes && paths.size() > 1) {
      remove(paths.firstEntry().getKey());
    }
  }

  private void remove(long cursor) {
    if (paths.remove(cursor) instanceof String path) {
      bytes -= sizeBytes(path);
    }
  }

  private static int sizeBytes(String path) {
    return ENTRY_BYTES + 2 * path.length();
  }
}
