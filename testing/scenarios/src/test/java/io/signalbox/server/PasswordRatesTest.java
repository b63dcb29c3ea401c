package io.signalbox.server;

import static io.signalbox.server.Client.auth;
import static io.signalbox.server.Client.delete;
import static io.signalbox.server.Client.multi;
import static io.signalbox.server.Client.set;
import static io.signalbox.server.Client.times;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.fakes.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Anybody can give a user's name with a made-up password, so each password has its own rates. */
class PasswordRatesTest extends WithOperator {
  @BeforeEach
  void limitAnn() {
    limit(user("ann"), 30, 0, 0, 0);
  }

  @Test
  void thousandsOfWrongOnesLeaveHerRateToHer() {
    IntStream.range(0, 30).forEach(i -> spend(logIn("10.0.0.1", 0, madeUp(i))));

    assertThat(writesAtOnce(logIn("10.0.0.2", 0, "right"))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Past 32 passwords of one address, the others share a rate.",
      withExceptions = KnownBug.class)
  void evenIfTheyComeFromHerOwnAddress() {
    spend(logIn("10.0.0.1", 0, madeUp(0)));

    Client ann = logIn("10.0.0.1", 0, "right");
    KnownBug.showsIn(() -> assertThat(writesAtOnce(ann)).isTrue());
  }

  @Test
  void thoseThatHaveGoneTakeNoRoom() {
    logIn("10.0.0.1", 0, madeUp(0)).cut();
    rig.runFor(ofSeconds(10));
    spend(logIn("10.0.0.1", 0, "wrong"));

    assertThat(writesAtOnce(logIn("10.0.0.1", 0, "right"))).isTrue();
  }

  @Test
  void aDebtOutlastsItsConnection() {
    Client first = logIn("10.0.0.1", 0, "right");
    spend(first);
    first.cut();
    rig.runFor(ofSeconds(10));

    assertThat(writesAtOnce(logIn("10.0.0.2", 0, "right"))).isFalse();
  }

  @Test
  void herRateHoldsOverAllServersWhateverPasswordsSheAdds() {
    List<Client> anns =
        IntStream.range(0, 6)
            .mapToObj(i -> logIn("10.0.0." + i, i % 3, "a" + i, "right", "b" + i))
            .toList();
    for (int i = 0; i < 1000; i++) {
      anns.stream().filter(it -> it.xids <= it.frames.size()).forEach(it -> it.send(set("/", "")));
      rig.runFor(ofMillis(10));
    }

    assertThat(rig.connect(0).call(Client.exists("/", false)).stat().getVersion())
        .isBetween(240, 360);
  }

  private static String[] madeUp(int batch) {
    return IntStream.range(0, 80).mapToObj(i -> batch + "-" + i).toArray(String[]::new);
  }

  private Client logIn(String host, int server, String... passwords) {
    Client client = clientAt(host);
    client.connect(server);
    client.must(times(passwords.length, i -> auth("digest", "ann:" + passwords[i])));
    return client;
  }

  private void spend(Client client) {
    client.send(multi(times(1000, _ -> delete("/none"))));
    rig.runFor(ofMillis(100));
  }

  private boolean writesAtOnce(Client client) {
    int write = client.send(set("/", ""));
    rig.runFor(ofSeconds(1));
    return client.hasReply(write);
  }
}
