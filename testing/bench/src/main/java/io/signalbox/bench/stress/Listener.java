package io.signalbox.bench.stress;

import io.signalbox.bench.client.Event;
import io.signalbox.bench.client.Request;
import io.signalbox.bench.client.Session;
import io.signalbox.bench.run.Shard;
import io.signalbox.protocol.EventType;
import java.util.BitSet;

/** A session that must hear of every one of a rack's nodes going, by one recursive watch. */
final class Listener {
  private final Shard shard;
  private final Session session;
  private final String root;
  private final BitSet gone = new BitSet();

  Listener(Shard shard, Session session, String root) {
    this.shard = shard;
    this.session = session;
    this.root = root;
  }

  void start(Runnable then) {
    session.insist(
        Request.listen(root, this::onEvent),
        reply -> {
          shard.expectOk(root, reply);
          then.run();
        });
  }

  /** A reply follows the events of all earlier changes, however far behind the session is. */
  void audit(long deleted, Runnable then) {
    session.insist(
        Request.sync(root),
        _ -> {
          if (gone.cardinality() < deleted) {
            String heard = gone.cardinality() + " deletions of " + deleted;
            shard.tally().wrong("event", "a listener heard of " + heard);
          }
          then.run();
        });
  }

  /** The name of each node is an "e" and its number. */
  private void onEvent(Event event) {
    String path = event.path();
    int name = path.lastIndexOf('/') + 1;
    if (event.type() != EventType.DELETED) {
      shard.tally().wrong("event", event + " has the wrong type");
    } else if (path.charAt(name) == 'e') {
      gone.set(Integer.parseInt(path, name + 1, path.length(), 10));
    }
  }
}
