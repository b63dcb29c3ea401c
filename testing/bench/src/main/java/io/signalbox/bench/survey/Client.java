package io.signalbox.bench.survey;

import org.apache.zookeeper.ZooKeeper;

/** One of a workload's sessions. Only its own thread uses it. */
final class Client {
  final int number;
  final ZooKeeper zk;

  /** A path below the workload's root that is for this client alone. */
  final String own;

  private int rounds;

  Client(int number, ZooKeeper zk, String own) {
    this.number = number;
    this.zk = zk;
    this.own = own;
  }

  int nextRound() {
    return rounds++;
  }

  String child(int index) {
    return own + "/" + index;
  }
}
