package io.signalbox.server.flow;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.signalbox.protocol.Call;
import io.signalbox.protocol.ErrorCode;
import io.signalbox.protocol.Reply;
import io.signalbox.protocol.Request;
import io.signalbox.protocol.StepResult;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link Account} that holds it to the operator's limits. It exists only while some
 * limit may apply to the connection.
 *
 * <p>Calls are paid for once each, oldest first, before they ask for room. The oldest one that
 * cannot be paid for waits at one {@link Tap} after another, so it is never sent back to a queue
 * that it has been through.
 */
public abstract class Throttle {
  private static final int UNKNOWN = -1;

  private record Deposit(Tap tap, long bytes) {}

  private final Tariff tariff;
  private List<Taps> own = List.of();

  /** How many of the oldest unanswered calls have been paid for. */
  private int paidCalls;

  /** What a read is charged for its reply until that is known, which is the size of the last. */
  private int expectedReplyBytes = UNKNOWN;

  /**
   * What its first read has paid for its reply, or a crowd's would all pass for next to nothing.
   */
  private List<Deposit> deposits = List.of();

  /** Where the first call that is not paid for waits, and has waited. */
  private @Nullable Tap awaited;

  /** Where its delay has been counted. It does not wait there while earlier calls are under way. */
  private @Nullable Tap delayedAt;

  private long awaitedCost;
  private boolean awaitsFirstRead;
  private List<Tap> passed = List.of();

  protected Throttle(Tariff tariff) {
    this.tariff = tariff;
  }

  /** Its wait has ended, and it should offer its calls again. */
  protected abstract void waited();

  /** Any wait ends, so the caller must offer the connection's calls again. */
  public final void setLimits(List<Taps> ofClient) {
    own = ofClient;
    stopWaiting();
  }

  /** Pays for as many of the oldest calls as may pass now. If that is none, it waits. */
  protected final int pay(List<Call> calls) {
    boolean mayGoOn = awaited == null;
    while (mayGoOn && paidCalls < calls.size()) {
      mayGoOn = payFor(calls.get(paidCalls));
    }
    return Math.min(paidCalls, calls.size());
  }

  protected final boolean paySecond(Call call) {
    if (paidCalls == 1) {
      var _ = payFor(call);
    }
    return paidCalls > 1;
  }

  /** Lets the oldest calls, none of which has been paid for, pass without waiting. */
  protected final void waive(List<Call> calls) {
    stopWaiting();
    for (Call call : calls) {
      bill(call).stream()
          .filter(tap -> !passed.contains(tap))
          .forEach(tap -> tap.chargeForWaived(tap.cost));
      passed = List.of();
    }
    paidCalls = calls.size();
    delayedAt = null;
  }

  /** Whether these calls would take longer than that, even with all of each rate to themselves. */
  protected final boolean takeLongerThan(List<Call> calls, long nanos) {
    return costsOf(calls).entrySet().stream()
        .anyMatch(it -> 1e9 * it.getValue() / it.getKey().bucket.perSecond() > nanos);
  }

  /** Lets the oldest calls, of which the first is waiting, pass on credit, if there is any. */
  protected final void borrowFor(List<Call> calls) {
    Map<Tap, Long> costs = costsOf(calls);
    if (costs.keySet().stream().allMatch(Tap::mayLend)) {
      bill(calls.getFirst()).stream()
          .filter(passed::contains)
          .forEach(tap -> costs.merge(tap, -tap.cost, Long::sum));
      costs.forEach(Tap::lend);
      stopWaiting();
      passed = List.of();
      paidCalls = calls.size();
      delayedAt = null;
    }
  }

  private Map<Tap, Long> costsOf(List<Call> calls) {
    Map<Tap, Long> costs = new LinkedHashMap<>();
    for (Call call : calls) {
      if (call.request() instanceof Request.Read || call.request() instanceof Request.Write) {
        bill(call).forEach(tap -> costs.merge(tap, tap.cost, Long::sum));
      }
    }
    return costs;
  }

  /** The subtrees that must be counted before the call, so that it can be charged for them. */
  protected final Set<String> rootsToCount(Call call) {
    return tariff.rootsToCount(call.request(), own);
  }

  /**
   * Charges for what a request has reached below its paths.
   *
   * @param counted the nodes under its {@link #rootsToCount}
   */
  protected final void chargeReach(Request request, Reply reply, Map<String, Long> counted) {
    if (!reply.isOk() || (request instanceof Request.Multi && reply.isFailedMulti())) {
      return;
    }
    List<? extends Request> steps = Reach.stepsOf(request);
    List<StepResult> results = null;
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i) instanceof Request.RemoveRecursive remove) {
        tariff.chargeRemoved(remove, own, counted);
      } else if (steps.get(i) instanceof Request.Read read && !tariff.below(read).isEmpty()) {
        if (request instanceof Request.MultiRead && results == null) {
          results = StepResult.allIn(reply);
        }
        if (results == null || results.get(i).error() == ErrorCode.OK) {
          int offset = results == null ? 0 : results.get(i).bodyOffset();
          tariff.chargeShown(
              read, Reach.shownBy(read, ByteBuffer.wrap(reply.body()).position(offset)));
        }
      }
    }
  }

  protected final boolean isWaiting() {
    return awaited != null;
  }

  protected final void stopWaiting() {
    if (awaited != null) {
      awaited.leave(this);
      awaited = null;
    }
  }

  /** Where to count a hang-up, given that it is waiting. */
  protected final Counter refusals() {
    return requireNonNull(awaited).bucket.counts.refused();
  }

  final void pass(Tap tap) {
    charge(tap, awaitedCost, awaitsFirstRead);
    passed = Stream.concat(passed.stream(), Stream.of(tap)).toList();
    awaited = null;
    waited();
  }

  final void noteAnswered(Call call, int replyBytes) {
    if (paidCalls == 0) {
      return;
    }
    paidCalls--;
    if (tariff.countsBytes && call.request() instanceof Request.Read) {
      if (!deposits.isEmpty()) {
        deposits.forEach(it -> it.tap.charge(-it.bytes));
        deposits = List.of();
      }
      List<Tap> taps = billNamed(call);
      for (int i = 0; i < taps.size(); i++) {
        if (taps.get(i).countsBytes) {
          taps.get(i).replyBytes = replyBytes;
          taps.get(i).charge((long) replyBytes - Math.max(0, expectedReplyBytes));
        }
      }
      expectedReplyBytes = paidCalls == 0 ? replyBytes : expectedReplyBytes;
    }
  }

  /** Tells whether the next call may be tried. */
  private boolean payFor(Call call) {
    boolean isFirstRead = expectedReplyBytes == UNKNOWN && call.request() instanceof Request.Read;
    List<Tap> taps = bill(call);
    for (int i = 0; i < taps.size(); i++) {
      Tap tap = taps.get(i);
      if (!passed.contains(tap) && !tap.isOpen()) {
        if (tap != delayedAt) {
          delayedAt = tap;
          tap.bucket.counts.delayed().increment();
        }
        if (paidCalls == 0) {
          awaited = tap;
          awaitedCost = tap.cost;
          awaitsFirstRead = isFirstRead;
          tap.await(this);
        }
        return false;
      }
    }
    boolean countsBytes = false;
    for (int i = 0; i < taps.size(); i++) {
      Tap tap = taps.get(i);
      countsBytes |= tap.countsBytes;
      if (!passed.contains(tap)) {
        charge(tap, tap.cost, isFirstRead);
      }
    }
    if (!passed.isEmpty()) {
      passed = List.of();
    }
    paidCalls++;
    delayedAt = null;
    // Until it has had one reply, a batch of reads might cost anything.
    return !(countsBytes && isFirstRead);
  }

  private void charge(Tap tap, long cost, boolean isFirstRead) {
    tap.charge(cost);
    if (isFirstRead && tap.countsBytes) {
      tap.charge(tap.replyBytes);
      deposits =
          Stream.concat(deposits.stream(), Stream.of(new Deposit(tap, tap.replyBytes))).toList();
    }
  }

  private List<Tap> bill(Call call) {
    var _ = billNamed(call);
    return tariff.billBelow(call.request());
  }

  private List<Tap> billNamed(Call call) {
    long replyBytes = call.request() instanceof Request.Read ? Math.max(0, expectedReplyBytes) : 0;
    return tariff.bill(call.request(), own, call.sizeBytes() + replyBytes);
  }
}
