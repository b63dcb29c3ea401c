package io.signalbox.server.balance;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import io.signalbox.server.expiry.Timekeeper;
import io.signalbox.server.lifecycle.Admission;
import io.signalbox.server.lifecycle.LoadShedder;
import io.signalbox.server.report.BalanceReport;
import io.signalbox.server.schema.sessions.ExpiryIndex.LastTick;
import io.signalbox.server.schema.sessions.Pace;
import io.signalbox.server.schema.sessions.ServerLoad;
import io.signalbox.server.schema.sessions.ServerMember;
import io.signalbox.server.write.PeerDelay;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the load of a server's serving loops, which the server publishes with each tick. It
 * passes that to the {@link Balancer}, and has the loops shed as many sessions as that decides. It
 * likewise passes the server's delay to the {@link OutlierDetector}. It belongs to the loop that
 * keeps time.
 */
public final class LoadMonitor implements Timekeeper.LoadExchange {
  private static final Logger LOG = LoggerFactory.getLogger(LoadMonitor.class);

  private final Loop loop;
  private final List<LoadShedder> shedders;
  private final LoadShedder.Report[] reports;
  private final LongSupplier backpressure;
  private final Balancer balancer;
  private final IsolationDetector isolationDetector;
  private final PeerDelay peerDelay;
  private final OutlierDetector outlierDetector;
  private final MeterRegistry meters;
  private List<LastTick> others = List.of();

  /** Without {@code rebalance}, clients are sent on only on request, or if the store is lost. */
  public LoadMonitor(
      Loop loop,
      Network network,
      long self,
      MeterRegistry meters,
      List<Admission> admissions,
      LongSupplier backpressure,
      boolean rebalance) {
    this.loop = loop;
    this.shedders = admissions.stream().map(Admission::shedder).toList();
    this.backpressure = backpressure;
    this.reports = new LoadShedder.Report[shedders.size()];
    this.balancer = new Balancer(rebalance, loop.nowNanos());
    this.isolationDetector =
        new IsolationDetector(
            loop, network, standing -> admissions.forEach(each -> each.setStanding(standing)));
    this.peerDelay = new PeerDelay(loop, network, self);
    this.outlierDetector = new OutlierDetector(loop.nowNanos());
    this.meters = meters;
    Arrays.fill(reports, LoadShedder.Report.NONE);
  }

  public void start() {
    for (int i = 0; i < shedders.size(); i++) {
      int number = i;
      LoadShedder shedder = shedders.get(i);
      shedder
          .loop()
          .execute(() -> shedder.keepReporting(it -> loop.execute(() -> reports[number] = it)));
    }
    loop.execute(isolationDetector::checkPeriodically);
  }

  @Override
  public ServerLoad load() {
    return balancer.describe(own(), loop.nowNanos()).with(outlierDetector.pace());
  }

  @Override
  public void onTicks(List<LastTick> others, long sentNanos) {
    List<ServerMember> members = others.stream().map(LastTick::member).toList();
    isolationDetector.noteStore(members);
    peerDelay.greet(members);
    this.others = others;
    judgePace(sentNanos);
    int toShed = balancer.step(own(), others, loop.nowNanos());
    int[] sessions = Arrays.stream(reports).mapToInt(LoadMonitor::sheddable).toArray();
    for (int i = 0; i < toShed; i++) {
      int fullest = indexOfGreatest(sessions);
      sessions[fullest]--;
      shedders.get(fullest).loop().execute(shedders.get(fullest)::shedOne);
    }
  }

  /** Forwarded batches come in on every serving loop, so the slowest of them counts. */
  private void judgePace(long sentNanos) {
    long delayNanos =
        peerDelay.nanos()
            + Arrays.stream(reports).mapToLong(LoadShedder.Report::delayNanos).max().orElseThrow();
    List<Pace> paces =
        Pace.areAllKnown(others) ? others.stream().map(it -> it.load().pace()).toList() : List.of();
    boolean wasWithdrawn = outlierDetector.pace().isWithdrawn();
    outlierDetector.step(delayNanos, paces, sentNanos, loop.nowNanos());
    boolean isWithdrawn = outlierDetector.pace().isWithdrawn();
    if (isWithdrawn && !wasWithdrawn) {
      meters.counter("signalbox.owner.withdrawals").increment();
      LOG.info(
          "This server leaves contended znodes to the others. It delays a write by {} ms, and they by {} ms.",
          NANOSECONDS.toMillis(delayNanos),
          NANOSECONDS.toMillis(OutlierDetector.typicalNanos(paces)));
    } else if (wasWithdrawn && !isWithdrawn) {
      meters.counter("signalbox.owner.returns").increment();
      LOG.info("This server takes its share of contended znodes again.");
    }
  }

  /** Takes an operator's word that sessions are to be evened out for a few seconds more, or not. */
  public BalanceReport rebalance(boolean goOn) {
    long nowNanos = loop.nowNanos();
    if (goOn && !balancer.isRequested(nowNanos)) {
      shedders.forEach(each -> each.loop().execute(each::lookAnew));
    }
    if (goOn) {
      balancer.request(nowNanos);
    } else {
      balancer.endRequest(nowNanos);
    }
    Balancer.Own own = own();
    return new BalanceReport(
        own.sessions(),
        Balancer.share(own, others),
        Arrays.stream(reports).mapToLong(LoadShedder.Report::retired).sum(),
        balancer.state(own, others, nowNanos));
  }

  private static int sheddable(LoadShedder.Report report) {
    return report.sparesAll() ? 0 : report.sessions();
  }

  private static int indexOfGreatest(int[] numbers) {
    int greatest = 0;
    for (int i = 1; i < numbers.length; i++) {
      greatest = numbers[i] > numbers[greatest] ? i : greatest;
    }
    return greatest;
  }

  private Balancer.Own own() {
    return new Balancer.Own(
        Arrays.stream(reports).mapToInt(LoadShedder.Report::sessions).sum(),
        reports.length,
        middling(LoadShedder.Report::lagMillis),
        middling(LoadShedder.Report::latencyMillis),
        Arrays.stream(reports).mapToLong(LoadShedder.Report::shed).sum(),
        backpressure.getAsLong(),
        Arrays.stream(reports).allMatch(it -> sheddable(it) == 0));
  }

  /**
   * One busy loop has a busy client, and that would be as busy elsewhere: hence the lower median.
   */
  private int middling(ToIntFunction<LoadShedder.Report> figure) {
    return Arrays.stream(reports).mapToInt(figure).sorted().toArray()[(reports.length - 1) / 2];
  }
}
