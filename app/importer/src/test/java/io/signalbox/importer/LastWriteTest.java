package io.signalbox.importer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The orders in which an ensemble can stop, and which of them show its last write. */
class LastWriteTest {
  private final LastWrite lastWrite = new LastWrite(0);
  private long zxid = 0x1_0000_0001L;
  private long nowNanos;

  @BeforeEach
  void beginWithAWholeEnsemble() {
    leadFor(1000, 1);
    others(true);
  }

  @Test
  void onceTheOthersAreTooFewTheRestMayStopInAnyOrderAndUnderLoad() {
    others(false);
    leadFor(200, 1);
    loseLeader(false);

    assertThat(lastWrite.doubtAbout(zxid)).isEmpty();
    assertThat(lastWrite.doubtAbout(zxid - 1).orElseThrow()).contains("has committed");
  }

  /** A write came after the last look at an idle leader, and skipped this log. */
  @Test
  void aWriteThatTheFollowersAcknowledgeAsTheyAllStopIsNotMissed() {
    leadFor(200, 0);
    long logged = zxid++;
    loseLeader(false);

    assertThat(lastWrite.doubtAbout(logged)).isPresent();
  }

  @Test
  void aBusyEnsembleThatStopsAllAtOnceShowsNothing() {
    loseLeader(false);

    assertThat(lastWrite.doubtAbout(zxid)).isPresent();
  }

  @Test
  void norDoesALeaderThatWasNotAskedAtTheEnd() {
    leadFor(200, 0);
    nowNanos += MILLISECONDS.toNanos(900);
    loseLeader(false);

    assertThat(lastWrite.doubtAbout(zxid)).isPresent();
  }

  @Test
  void norOneThatTheOthersOutliveThoughItWakesUpAfterThem() {
    leadFor(200, 0);
    loseLeader(true);
    others(false);
    leadFor(1000, 0);
    loseLeader(false);

    assertThat(lastWrite.doubtAbout(zxid).orElseThrow()).contains("ran on without the leader");
  }

  @Test
  void whatWasShownIsVoidOnceTheOthersHaveAQuorumAgain() {
    others(false);
    leadFor(200, 1);
    loseLeader(false);
    others(true);
    others(false);

    assertThat(lastWrite.doubtAbout(zxid)).isPresent();
  }

  @Test
  void aNewLeaderHasAllThatWentBefore() {
    loseLeader(true);
    others(false);
    zxid = 0x2_0000_0000L;
    leadFor(200, 1);

    assertThat(lastWrite.doubtAbout(zxid)).isEmpty();
  }

  /** Meanwhile a member was started, served with another, and both were stopped. */
  @Test
  void whatWasShownIsVoidAfterAPauseOfTheImportItself() {
    others(false);
    leadFor(200, 1);
    pause();
    leadFor(1000, 1);
    others(false);
    loseLeader(false);

    assertThat(lastWrite.doubtAbout(zxid).orElseThrow()).contains("not watched");
  }

  @Test
  void soItIsIfThePauseComesAfterAllHaveStopped() {
    others(false);
    leadFor(200, 1);
    loseLeader(false);
    pause();
    others(false);

    assertThat(lastWrite.doubtAbout(zxid)).isPresent();
  }

  @Test
  void aLeaderThatWakesWithTheImportShowsNothingOfOthersThatHaveGoneMeanwhile() {
    pause();
    others(false);
    leadFor(1000, 0);
    loseLeader(false);

    assertThat(lastWrite.doubtAbout(zxid)).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "0, 15"})
  void aLeaderThatGoesOnAfterAPauseEndsTheDoubt(int writesBetweenLooks, int seconds) {
    others(false);
    pause();
    for (int second = 0; second < seconds; second++) {
      others(false);
      assertThat(lastWrite.isKnown()).isFalse();
      leadFor(1000, writesBetweenLooks);
    }

    assertThat(lastWrite.doubtAbout(zxid)).isEmpty();
  }

  private void pause() {
    nowNanos += MILLISECONDS.toNanos(4000);
  }

  private void leadFor(int millis, int writesBetweenLooks) {
    for (int passed = 0; passed < millis; passed += 20) {
      zxid += writesBetweenLooks;
      lastWrite.onLeader(zxid, nextLook());
    }
  }

  private void others(boolean haveQuorum) {
    lastWrite.onOthers(haveQuorum, nextLook(), nowNanos);
  }

  private void loseLeader(boolean othersHaveQuorum) {
    lastWrite.onLeaderLost(nextLook(), othersHaveQuorum, nowNanos);
  }

  private long nextLook() {
    nowNanos += MILLISECONDS.toNanos(20);
    return nowNanos;
  }
}
