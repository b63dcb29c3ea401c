package io.signalbox.layer.transfer;

import io.signalbox.layer.data.Acls;
import io.signalbox.layer.data.Effects;
import io.signalbox.layer.data.Gate;
import io.signalbox.layer.data.Node;
import io.signalbox.layer.data.Nodes;
import io.signalbox.layer.data.SessionState;
import io.signalbox.layer.data.Snapshot;
import io.signalbox.layer.data.Tables;
import java.util.Optional;

/** Turns what the layer's tables hold into items, and back. */
final class Items {
  private Items() {}

  static Item.Node of(String path, Node node, byte[] data) {
    Node.Identity identity = node.identity();
    return new Item.Node(
        path,
        data,
        Acls.decode(identity.acl()),
        identity.owner(),
        identity.lifespan(),
        identity.czxid(),
        node.content().mzxid(),
        node.pzxid(),
        identity.ctime(),
        node.content().mtime(),
        node.content().version(),
        identity.aversion(),
        node.children().created(),
        node.children().count());
  }

  static Item.Node builtIn(String path) {
    Node node = Nodes.blank(path);
    return of(path, node, node.content().data());
  }

  static Optional<Item> session(long id, Snapshot snapshot) {
    SessionState state = snapshot.get(snapshot.tables().sessions().state(id));
    return state == SessionState.NONE
        ? Optional.empty()
        : Optional.of(new Item.Session(id, state.live(), state.timeoutMillis(), state.password()));
  }

  /** Writes an item that is not there yet. A session gets no heartbeat, and so does not age. */
  static void write(Item item, Tables tables, Effects into) {
    switch (item) {
      case Item.Node node -> {
        Node blank = Nodes.blank(node.path());
        tables.nodes().write(node.path(), blank, toNode(node, blank), into);
      }
      case Item.Session(long id, boolean live, int timeoutMillis, byte[] password) -> {
        var state = new SessionState(live, Gate.State.LOADED_EPOCH, timeoutMillis, 0, password);
        tables.sessions().write(id, state, into);
      }
    }
  }

  private static Node toNode(Item.Node item, Node blank) {
    int builtIn = blank.children().builtIn();
    long deleted = builtIn + item.childrenCreated() - item.children();
    boolean neverHadAny =
        item.childrenCreated() == 0 && deleted == 0 && item.pzxid() == item.czxid();
    return new Node(
        new Node.Identity(
            item.czxid(),
            item.ctime(),
            item.owner(),
            item.lifespan(),
            item.aversion(),
            Acls.keep(item.acl()).orElseThrow()),
        Node.Content.of(item.mzxid(), item.mtime(), item.version(), item.data()),
        neverHadAny
            ? blank.children()
            : new Node.Children(builtIn, item.childrenCreated(), 0, deleted, item.pzxid()),
        null);
  }
}
