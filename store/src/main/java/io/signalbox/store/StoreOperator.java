package io.signalbox.store;

import io.signalbox.runtime.Address;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.Message.Report;
import io.signalbox.store.protocol.RecordCodec;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * An operator's way to a store's nodes. Each call goes to all of them, must be made on the loop,
 * and calls back there with what those that answered have said.
 */
public record StoreOperator(Loop loop, Network network, String cluster, List<Address> nodes) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_REPORT_BYTES = 64 << 10;

  public void status(Consumer<StoreStatus> done) {
    askAll(Message.Role.STATUS, done);
  }

  /**
   * Tells every replica that is waiting to rejoin its lane to make do with the peers that have
   * answered it. Acknowledged transactions that only the others held are lost.
   */
  public void forceRejoin(Consumer<StoreStatus> done) {
    askAll(Message.Role.FORCE_REJOIN, done);
  }

  private void askAll(Message.Role role, Consumer<StoreStatus> done) {
    Map<Integer, Report> reports = new TreeMap<>();
    List<Integer> ended = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      int node = i;
      Link.Receiver receiver =
          new Link.Receiver() {
            @Override
            public void onFrame(ByteBuffer frame) {
              try {
                if (RecordCodec.decode(frame) instanceof Report report) {
                  reports.put(node, report);
                }
              } catch (IllegalArgumentException | BufferUnderflowException notAStore) {
                reports.remove(node);
              }
            }

            @Override
            public void onClosed() {
              ended.add(node);
              if (ended.size() == nodes.size()) {
                done.accept(new StoreStatus(nodes, reports));
              }
            }
          };
      Link link = network.connect(loop, nodes.get(node), MAX_REPORT_BYTES, receiver);
      link.send(RecordCodec.encode(Message.Hello.fromOutside(role, cluster)));
      loop.schedule(TIMEOUT, link::close);
    }
  }
}
