package io.signalbox.store;

import io.signalbox.contract.Key;
import io.signalbox.contract.Limits;
import io.signalbox.contract.Query;
import io.signalbox.contract.Range;
import io.signalbox.contract.Transaction;
import io.signalbox.runtime.Link;
import io.signalbox.runtime.Loop;
import io.signalbox.store.lane.Bundle;
import io.signalbox.store.lane.Lane;
import io.signalbox.store.protocol.BatchFormat;
import io.signalbox.store.protocol.Caller;
import io.signalbox.store.protocol.Calls;
import io.signalbox.store.protocol.Codec;
import io.signalbox.store.protocol.GroupName;
import io.signalbox.store.protocol.Message;
import io.signalbox.store.protocol.RecordCodec;
import io.signalbox.store.protocol.Rounds;
import io.signalbox.store.protocol.Ticket;
import io.signalbox.store.protocol.Writer;
import io.signalbox.store.replica.Lookup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * A node's end of one client's link, on a front loop. It checks every call in full before any other
 * part sees it, so that nothing malformed can reach a log, and hands it to the loop that owns the
 * answer. It stops reading from a client that has too much under way, or does not take its answers.
 */
final class ClientLink implements Caller {
  /** How much of one client's work may wait for other loops. */
  private static final int MAX_UNSETTLED_COST = 16 << 20;

  /** What a task for another loop costs besides its bytes, so that their number is bounded too. */
  private static final int TASK_COST = 4 << 10;

  /** A client that leaves this much unread is not merely slow. */
  private static final int MAX_UNREAD_BYTES = 256 << 20;

  /** Leaves room in a frame for what else goes with one transaction, however it grew in hashing. */
  private static final int MAX_BUNDLE_BYTES = Calls.MAX_FRAME_BYTES - (8 << 20);

  private final Loop loop;
  private final Link link;
  private final Parts parts;
  private long unsettledCost;
  private long unreadBytes;

  ClientLink(Loop loop, Link link, Parts parts) {
    this.loop = loop;
    this.link = link;
    this.parts = parts;
  }

  /** Throws as {@link Codec} does, if the frame is malformed. */
  void onFrame(ByteBuffer frame) {
    switch (frame.get()) {
      case Calls.LOOKUPS -> onLookups(frame);
      case Calls.COMMITS -> onCommits(parts.lane(frame.get()), frame);
      case Calls.FRESH ->
          parts
              .lane(frame.get())
              .freshVersion(new Ticket(this, new long[] {frame.getLong()}, charge(0)));
      case Calls.SKIP -> onSkip(parts.lane(frame.get()), frame.getLong());
      case Calls.POLL -> {
        Ticket ticket = new Ticket(this, new long[] {frame.getLong()}, charge(0));
        parts.lane(frame.get()).poll(ticket, frame.getInt());
      }

      default -> Codec.require(false, "a known kind of frame");
    }
    updateReading();
  }

  void onWritable() {
    unreadBytes = 0;
    updateReading();
  }

  void onClosed() {
    parts.shards().forEach(shard -> shard.forget(this));
  }

  void sendNews(long round, List<Integer> leaderTerms) {
    var layout = parts.layout();
    var news = new Message.News(layout.clusterId(), layout.nodes(), round, leaderTerms);
    send(RecordCodec.put(new Writer(64).putByte(Calls.NEWS), news).finish());
  }

  @Override
  public void answer(ByteBuffer answers, int settledCost) {
    answer(List.of(answers), settledCost);
  }

  private void answer(Iterable<ByteBuffer> frames, int settledCost) {
    loop.execute(
        () -> {
          for (ByteBuffer frame : frames) {
            if (frame.remaining() > 1) {
              send(frame);
            }
          }
          unsettledCost -= settledCost;
          updateReading();
        });
  }

  private void send(ByteBuffer frame) {
    unreadBytes += link.isWritable() ? 0 : frame.remaining();
    link.send(frame);
    if (unreadBytes > MAX_UNREAD_BYTES) {
      link.close();
    }
  }

  private void updateReading() {
    link.setReading(unsettledCost < MAX_UNSETTLED_COST && link.isWritable());
  }

  private int charge(int bytes) {
    unsettledCost += TASK_COST + bytes;
    return TASK_COST + bytes;
  }

  private void onLookups(ByteBuffer frame) {
    int shards = parts.shards().size();
    List<List<Lookup>> byShard = new ArrayList<>(shards);
    for (int shard = 0; shard < shards; shard++) {
      byShard.add(new ArrayList<>());
    }
    int cost = charge(frame.remaining());
    while (frame.hasRemaining()) {
      Lookup lookup = lookup(frame);
      Integer shard = parts.shardOf().get(lookup.partition());
      Codec.require(shard != null, "a partition of this node");
      byShard.get(shard).add(lookup);
    }
    // The last shard to finish brings the answers of all. Each by itself would cost a wake-up here,
    // a system call at both ends, and a turn of the client's loop that sends a frame of its own.
    Queue<ByteBuffer> answers = new ConcurrentLinkedQueue<>();
    AtomicInteger unanswered =
        new AtomicInteger((int) byShard.stream().filter(each -> !each.isEmpty()).count());
    Codec.require(unanswered.get() > 0, "a lookup");
    Consumer<ByteBuffer> gather =
        part -> {
          answers.add(part);
          if (unanswered.decrementAndGet() == 0) {
            answer(answers, cost);
          }
        };
    for (int shard = 0; shard < shards; shard++) {
      if (!byShard.get(shard).isEmpty()) {
        parts.shards().get(shard).serve(this, byShard.get(shard), gather);
      }
    }
  }

  private Lookup lookup(ByteBuffer in) {
    long id = in.getLong();
    int partition = in.getShort();
    return switch (in.get()) {
      case Calls.READ -> {
        long version = in.getLong();
        Query query = Codec.query(in);
        yield new Lookup.Read(id, partition, version, groupOf(query), query);
      }
      case Calls.CANCEL -> new Lookup.Cancel(id, partition);
      case Calls.WATCH -> {
        long version = in.getLong();
        Key key = Codec.key(in);
        Codec.require(key.length() <= Limits.MAX_KEY_BYTES, "a shorter key");
        yield new Lookup.Watch(
            id, partition, version, parts.layout().groupOf(key), key, Codec.valueOrNull(in));
      }

      default -> throw new IllegalArgumentException("malformed input: no such lookup");
    };
  }

  private static void onSkip(Lane lane, long stamp) {
    Codec.require(stamp <= Limits.MAX_SKIPPED_STAMP, "a lower stamp");
    lane.skipTo(Rounds.ofVersion(stamp) + 1);
  }

  private GroupName groupOf(Query query) {
    return switch (query) {
      case Query.Get(Key key) -> parts.layout().groupOf(key);
      case Query.Scan(Range range, _) ->
          range.isWithinGroup() ? parts.layout().groupOf(range.begin()) : null;
    };
  }

  private void onCommits(Lane lane, ByteBuffer frame) {
    while (frame.hasRemaining()) {
      Writer body = new Writer(Math.min(frame.remaining() + frame.remaining() / 4, 1 << 20));
      LongStream.Builder ids = LongStream.builder();
      int slots = 0;
      // Any one transaction more still fits in a batch.
      while (frame.hasRemaining() && slots <= Rounds.STAMPS.maxSlots() && body.size() < 1 << 20) {
        ids.add(frame.getLong());
        Transaction transaction = Codec.transaction(frame);
        BatchFormat.put(body, transaction, parts.layout());
        slots += transaction.slots();
      }
      Ticket ticket = new Ticket(this, ids.build().toArray(), charge(body.size()));
      if (body.size() > MAX_BUNDLE_BYTES) {
        ticket.answerAll(Calls.BUSY);
      } else {
        lane.commit(new Bundle(ticket, slots, body.finish()));
      }
    }
  }
}
