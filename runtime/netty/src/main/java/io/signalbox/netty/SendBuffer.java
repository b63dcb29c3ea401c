package io.signalbox.netty;

import io.signalbox.runtime.Link;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Memory that the kernel can read, into which all of one loop's links copy their small frames. Each
 * link has one <i>run</i> of it, and one task sends them all. So a small frame costs no object and
 * no task, and leaves nothing in its link that the collector must follow.
 *
 * <p>A crowd's sends take nearly half of a loop's time, and its other requests should get on to the
 * store meanwhile. So they give way to waiting tasks, but none does so twice. See
 * journal/decisions/requests/sends-give-way.md.
 */
final class SendBuffer {
  /** In place of where a run begins. */
  static final int NO_ROOM = -1;

  private static final int CAPACITY_BYTES = 1 << 20;

  /** A run that others have followed is moved when it grows, so it must be short. */
  private static final int MAX_MOVED_BYTES = 32 * 1024;

  /**
   * So must one with bodies, which can be left where they are until the peer reads. A turn's first
   * frame is spared that, so that a few clients get large replies without Netty's buffers.
   */
  private static final int MAX_BYTES_WITH_BODIES = 32 * 1024;

  /** Its room comes free only once all has been sent. */
  private static final int MAX_BYTES_TO_GIVE_WAY = CAPACITY_BYTES / 2;

  private final ByteBuffer bytes = ByteBuffer.allocateDirect(CAPACITY_BYTES);
  private final long address = MemorySegment.ofBuffer(bytes).address();
  private final List<LinkOutput> senders = new ArrayList<>();
  private final Executor loop;
  private final Predicate<Runnable> giveWay;
  private final Runnable sendAll = this::sendAll;
  private int end;

  /** The first so many senders have given way. */
  private int overdue;

  @SuppressWarnings("unused") // Without it, the compiler would drop the reads.
  private long prefetched;

  /**
   * @param giveWay tells whether it will run the rest of the sends later, after other work
   */
  SendBuffer(Executor loop, Predicate<Runnable> giveWay) {
    this.giveWay = giveWay;
    this.loop = loop;
  }

  /**
   * Begins a frame in the link's run, which may be empty, and tells where the run now starts. Its
   * head and body must be appended next.
   */
  int begin(
      LinkOutput link, int start, int runBytes, int headBytes, int bodyBytes, boolean isLent) {
    int frameBytes = headBytes + bodyBytes;
    int newStart = start + runBytes == end ? start : end;
    long newRunBytes = (long) runBytes + Integer.BYTES + frameBytes;
    if (newRunBytes > maxRunBytes(headBytes, bodyBytes, isLent)
        || (newStart != start && runBytes > MAX_MOVED_BYTES)
        || newStart + newRunBytes > CAPACITY_BYTES) {
      return NO_ROOM;
    }
    if (runBytes == 0) {
      if (senders.isEmpty()) {
        loop.execute(sendAll);
      }
      senders.add(link);
    } else if (newStart != start) {
      bytes.put(newStart, bytes, start, runBytes);
    }
    bytes.putInt(newStart + runBytes, frameBytes);
    end = newStart + runBytes + Integer.BYTES;
    return newStart;
  }

  /** A long frame that is lent must be copied at once, and elsewhere would be copied twice. */
  private int maxRunBytes(int headBytes, int bodyBytes, boolean isLent) {
    if (bodyBytes > 0) {
      return end > 0 ? MAX_BYTES_WITH_BODIES : Link.MAX_UNSENT_BYTES;
    }
    return isLent && headBytes > MAX_MOVED_BYTES ? CAPACITY_BYTES : Link.MAX_UNSENT_BYTES;
  }

  /** Nobody may move its position or its limit. */
  ByteBuffer bytes() {
    return bytes;
  }

  /** Of those bytes. To find it out for each call would take a call back into the JVM. */
  long address() {
    return address;
  }

  SendBuffer append(ByteBuffer part) {
    bytes.put(end, part, part.position(), part.remaining());
    end += part.remaining();
    return this;
  }

  SendBuffer append(byte[] part, int length) {
    bytes.put(end, part, 0, length);
    end += length;
    return this;
  }

  private void sendAll() {
    // A link that has room again may be given more at once, and then joins the end of the list.
    for (int i = 0; i < senders.size(); i++) {
      if (i % LinkOutput.PREFETCHED_AT_ONCE == 0) {
        if (mayGiveWayAt(i) && giveWay.test(sendAll)) {
          senders.subList(0, i).clear();
          overdue = senders.size();
          return;
        }
        prefetch(i, Math.min(senders.size(), i + LinkOutput.PREFETCHED_AT_ONCE));
      }
      senders.get(i).sendRun();
    }
    senders.clear();
    overdue = 0;
    end = 0;
  }

  private boolean mayGiveWayAt(int sender) {
    return sender > 0
        && sender >= overdue
        && senders.size() - sender >= LinkOutput.PREFETCHED_AT_ONCE / 2
        && end <= MAX_BYTES_TO_GIVE_WAY;
  }

  /** No miss could overlap another across a system call. */
  private void prefetch(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += senders.get(i).prefetch();
    }
    for (int i = from; i < to; i++) {
      sum += senders.get(i).prefetchSocket();
    }
    prefetched = sum;
  }
}
