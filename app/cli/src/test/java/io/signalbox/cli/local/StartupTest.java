package io.signalbox.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StartupTest {
  private static final String LISTENING = "The store node is listening on 127.0.0.1:2182\n";
  private static final String ERROR = "2027-01-10T10:33:50.464Z ERROR [sync] Stopping: corrupt";
  private static final String INFO = "2027-01-10T10:33:50.473Z INFO  [stall-monitor] Held up";

  @Test
  void aNodeStoppedForItsErrorAndNotForWhatWasLoggedAfterIt() {
    assertThat(Startup.lastWords(LISTENING + ERROR + "\n\tat Wal\n" + INFO)).isEqualTo(ERROR);
    assertThat(Startup.lastWords("signalbox: port in use\n" + INFO)).isEqualTo("port in use");
  }

  @Test
  void aNodeThatWasKilledIsKnownByItsLastLine() {
    assertThat(Startup.lastWords(ERROR + "\n" + LISTENING + INFO)).isEqualTo(INFO);
    assertThat(Startup.lastWords("")).isEmpty();
  }
}
