package io.signalbox.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class FalseAlarmsTest {
  @Test
  void aLateRetryOfAHandoverIsNotLoggedButOtherErrorsOfItAre() {
    assertThat(verdictOn("{} no leadership transfer state for target endpoint: {}"))
        .isEqualTo(FilterReply.DENY);
    assertThat(verdictOn("Leadership transfer failed")).isEqualTo(FilterReply.NEUTRAL);
  }

  private static FilterReply verdictOn(String error) {
    var raft = (Logger) LoggerFactory.getLogger("io.microraft.impl.task.TransferLeadershipTask");
    var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    return root.getAppender("stderr")
        .getFilterChainDecision(new LoggingEvent("", raft, Level.ERROR, error, null, null));
  }
}
