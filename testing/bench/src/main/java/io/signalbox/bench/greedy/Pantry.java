package io.signalbox.bench.greedy;

import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.OpCode;
import io.signalbox.runtime.Address;
import io.signalbox.wireclient.Op;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.DeleteRequest;

/** The nodes that greedy clients feed on, which are made for one stage and removed after it. */
final class Pantry {
  private record Batch(int count, IntFunction<String> path) {}

  private final Address server;
  private final String root;
  private final Deque<Batch> made = new ArrayDeque<>();

  Pantry(Address server, String root) {
    this.server = server;
    this.root = root;
  }

  String path(String name) {
    return root + "/" + name;
  }

  String create(String name, int dataBytes, List<ACL> acl) throws IOException {
    createAll(1, _ -> name, dataBytes, _ -> acl);
    return path(name);
  }

  void createAll(int count, IntFunction<String> name, int dataBytes, IntFunction<List<ACL>> acl)
      throws IOException {
    expect(count, name);
    byte[] data = new byte[dataBytes];
    IntFunction<Op> create =
        i -> new Op(OpCode.CREATE, new CreateRequest(path(name.apply(i)), data, acl.apply(i), 0));
    if (callAll(count, create, ErrorCode.OK) < count) {
      throw new IOException(
          "the service would not create " + path(name.apply(0)) + " and the rest");
    }
  }

  /** Takes note of nodes that others may create. */
  void expect(int count, IntFunction<String> name) {
    made.push(new Batch(count, i -> path(name.apply(i))));
  }

  /** It shows, too, that a store which has been filled takes deletes. */
  void empty() throws IOException {
    while (made.poll() instanceof Batch(int count, IntFunction<String> path)) {
      IntFunction<Op> delete =
          i -> new Op(OpCode.DELETE, new DeleteRequest(path.apply(count - 1 - i), -1));
      if (callAll(count, delete, ErrorCode.SYSTEM_ERROR) > 0) {
        throw new IOException("the service had no room for a delete");
      }
    }
  }

  private int callAll(int count, IntFunction<Op> request, ErrorCode outcome) throws IOException {
    try (RawSession session = new RawSession()) {
      session.connect(server);
      session.openSession();
      return session.callAll(count, request, outcome.code());
    }
  }
}
