package io.signalbox.server.serve;

import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.runtime.Link;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.slow.Sample;
import io.signalbox.server.slow.SlowSampler;
import io.signalbox.server.slow.Stage;
import io.signalbox.server.slow.Stopwatch;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Connection} that times its oldest call for the slow log. A call that never
 * waits reads no clock for that, since each of its stages begins at a moment that is known anyway.
 */
public abstract class CallTimer extends Gate {
  /** The first reply that is held, if that is a read's or a write's. */
  private @Nullable Sample unsent;

  private Stage heldIn = Stage.HEARTBEAT;
  private boolean hasStep;

  /** Whether it is acting on frames that have just come. */
  boolean isInTurn;

  CallTimer(ServingContext serving, Link link) {
    super(serving, link);
  }

  public abstract Lease lease();

  public abstract Credentials credentials();

  /** A step has become the oldest. */
  final void markBegun() {
    if (callCount() > 0) {
      hasStep = true;
      marks().begin(oldestPlace(), isInTurn ? lease().heardNanos() : serving.loop().nowNanos());
    }
  }

  final void markIdle() {
    hasStep = false;
  }

  /** The oldest step has gone on to one of the {@link StageMarks}. */
  final void mark(int stage, long nowNanos) {
    if (callCount() > 0) {
      marks().enter(oldestPlace(), stage, nowNanos);
    }
  }

  /** See {@link StageMarks#charge}. */
  final void charge(int stage, long nowNanos) {
    if (callCount() > 0) {
      marks().charge(oldestPlace(), stage, nowNanos);
    }
  }

  private StageMarks marks() {
    return serving.calls().marks;
  }

  /**
   * The oldest call is about to be answered.
   *
   * @param releasedNanos when it came, or ceased to wait for a limit
   */
  final void time(Request request, Reply reply, long releasedNanos, long nowNanos) {
    SlowSampler sampler = serving.slowRequests();
    if (unsent == null && sampler.isOn() && isTimed(request) && wouldHoldReply(nowNanos)) {
      unsent = sample(request, resultOf(request, reply), replay(releasedNanos, nowNanos));
      heldIn = link.isWritable() ? Stage.HEARTBEAT : Stage.SEND;
    } else if (sampler.isSlow(nowNanos - oldestArrivalNanos()) && isTimed(request)) {
      Stopwatch times = replay(releasedNanos, nowNanos);
      if (sampler.makesRoomFor(times)) {
        sampler.keep(sample(request, resultOf(request, reply), times));
      }
    }
  }

  /** Call it whenever held frames may have left. */
  final void timeHeldReply(boolean isClosing) {
    if (unsent instanceof Sample sample && (isClosing || !hasHeldFrames())) {
      unsent = null;
      sample.times().lap(heldIn, serving.loop().nowNanos());
      SlowSampler sampler = serving.slowRequests();
      if (sampler.isSlow(sample.times().totalNanos()) && sampler.makesRoomFor(sample.times())) {
        sampler.keep(sample);
      }
    }
  }

  /** It is closing, perhaps because its client has waited too long. */
  protected final void timeUnanswered() {
    timeHeldReply(true);
    SlowSampler sampler = serving.slowRequests();
    long nowNanos = serving.loop().nowNanos();
    if (callCount() > 0 && sampler.isSlow(nowNanos - oldestArrivalNanos())) {
      Request request = serving.calls().call(oldestPlace()).request();
      long releasedNanos =
          limiter() instanceof Limiter it ? it.releasedNanos() : oldestArrivalNanos();
      Stopwatch times = replay(hasDelayedCalls() && !hasStep ? nowNanos : releasedNanos, nowNanos);
      if (isTimed(request) && sampler.makesRoomFor(times)) {
        sampler.keep(sample(request, "unanswered", times));
      }
    }
  }

  private static boolean isTimed(Request request) {
    return request instanceof Request.Write || request instanceof Request.Read;
  }

  private Stopwatch replay(long releasedNanos, long nowNanos) {
    Stopwatch times = serving.stopwatch();
    times.start(oldestArrivalNanos());
    times.lap(Stage.LIMIT, releasedNanos);
    if (hasStep) {
      marks().replay(oldestPlace(), times, nowNanos);
    } else {
      times.lap(link.isWritable() ? Stage.QUEUE : Stage.SEND, nowNanos);
    }
    return times;
  }

  private Sample sample(Request request, String result, Stopwatch times) {
    return new Sample(lease().session(), link.peer(), credentials(), request, result, times.copy());
  }

  private static String resultOf(Request request, Reply reply) {
    return request instanceof Request.Multi && reply.isOk() && reply.isFailedMulti()
        ? "failed"
        : reply.error().name().toLowerCase(Locale.ROOT);
  }
}
