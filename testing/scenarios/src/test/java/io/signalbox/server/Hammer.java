package io.signalbox.server;

import io.signalbox.server.Client.Frame;
import io.signalbox.wireclient.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A client that sends its next request as soon as the last one is answered. */
final class Hammer {
  final int server;
  final Client client;
  final List<Frame> replies = new ArrayList<>();
  final List<Duration> waits = new ArrayList<>();
  Duration longestWait = Duration.ZERO;
  private final Rig rig;
  private final IntFunction<Op> next;
  private Duration sentAt;
  private int xid;

  Hammer(Rig rig, int server, IntFunction<Op> next) {
    this.rig = rig;
    this.server = server;
    this.client = rig.connect(server);
    this.next = next;
  }

  static void run(Rig rig, List<Hammer> hammers, Duration duration) {
    for (long left = duration.toMillis(); left > 0; left--) {
      hammers.forEach(hammer -> hammer.poll(true));
      rig.runFor(Duration.ofMillis(1));
    }
  }

  /** Waits for the last answers. */
  static void settle(Rig rig, List<Hammer> hammers) {
    rig.await(
        () -> {
          hammers.forEach(hammer -> hammer.poll(false));
          return hammers.stream().allMatch(hammer -> hammer.xid == 0);
        });
  }

  private void poll(boolean goOn) {
    if (xid != 0 && client.hasReply(xid)) {
      replies.add(client.reply(xid));
      Duration wait = rig.now().minus(sentAt);
      waits.add(wait);
      longestWait = wait.compareTo(longestWait) > 0 ? wait : longestWait;
      xid = 0;
    }
    if (xid == 0 && goOn) {
      sentAt = rig.now();
      xid = client.send(next.apply(replies.size()));
    }
  }
}
