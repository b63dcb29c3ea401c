package io.signalbox.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.signalbox.server.auth.PasswordCheck;
import io.signalbox.server.auth.Secrets;
import java.net.InetAddress;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Who may use the console. */
class LoginsTest {
  private static final InetAddress HERE = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress AFAR = InetAddress.ofLiteral("10.1.2.3");

  /** The super user's password is "root", and that of ops is "secret". */
  private static final PasswordCheck USERS =
      new PasswordCheck(
          new Secrets(
              Optional.of("super:zUZ0bpqYS7FucDXsnUgxOWTto1s="),
              Set.of("admin"),
              Map.of("billing", "sasl-secret", "admin", "a"),
              Optional.empty()),
          List.of("ops:w4PIv8/Wzcq4qj4/MfEQ8pvUSS4="));

  private Instant now = Instant.EPOCH;
  private final Logins logins = new Logins(() -> USERS, true, () -> now);

  @Test
  void onlyThisMachineGetsInWithoutAPassword() {
    assertThat(status(logins, HERE, headers("Host", "localhost:7000"))).isEqualTo(200);
    assertThat(status(logins, HERE, headers("Host", "[::1]:7000"))).isEqualTo(200);

    assertThat(status(logins, AFAR, headers("Host", "localhost:7000"))).isEqualTo(401);
    assertThat(status(logins, HERE, headers("Host", "localhost.evil.example"))).isEqualTo(401);
    assertThat(status(logins, HERE, headers())).isEqualTo(401);
    assertThat(status(logins, HERE, headers("Host", "localhost", "X-Forwarded-For", "10.1.2.3")))
        .isEqualTo(401);
    assertThat(
            status(new Logins(() -> USERS, false, () -> now), HERE, headers("Host", "localhost")))
        .isEqualTo(401);
  }

  @Test
  void norDoesThisMachineWhileClientsMustLogIn() {
    var secrets = new Secrets(Optional.empty(), Set.of(), Map.of(), Optional.empty(), true);
    var strict = new Logins(() -> new PasswordCheck(secrets, List.of()), true, () -> now);

    assertThat(status(strict, HERE, headers("Host", "localhost:7000"))).isEqualTo(401);
  }

  @Test
  void eachKindOfUserGetsTheIdsThatAClientWould() {
    assertThat(logins.identify(AFAR, offering("ops:secret")).ids())
        .hasToString("[ip:10.1.2.3, digest:ops]");
    assertThat(logins.identify(AFAR, offering("billing:sasl-secret")).ids().provenNames())
        .contains("sasl:billing");
    assertThat(logins.identify(AFAR, offering("super:root")).ids().isSuper()).isTrue();
    assertThat(logins.identify(AFAR, offering("admin:a")).ids().isSuper()).isTrue();
    assertThat(logins.identify(AFAR, offering("billing:sasl-secret")).ids().isSuper()).isFalse();

    for (String wrong : List.of("ops:guess", "billing:", "super:secret", "nobody:secret", "ops")) {
      assertThat(status(logins, AFAR, offering(wrong))).as(wrong).isEqualTo(401);
    }
    assertThat(status(logins, AFAR, headers("Authorization", "Basic ???"))).isEqualTo(401);
  }

  @Test
  void anAddressThatKeepsGuessingIsShutOutForAMinute() {
    for (int guess = 0; guess < 10; guess++) {
      assertThat(status(logins, AFAR, offering("ops:" + guess))).isEqualTo(401);
    }
    assertThat(status(logins, AFAR, offering("ops:secret"))).isEqualTo(429);
    assertThat(status(logins, HERE, offering("ops:secret"))).isEqualTo(200);

    now = now.plusSeconds(61);
    assertThat(status(logins, AFAR, offering("ops:secret"))).isEqualTo(200);
  }

  @Test
  void butNotAPageThatHadLoggedInBefore() {
    assertThat(status(logins, AFAR, fromTab("mine", "ops:secret"))).isEqualTo(200);
    now = now.plusSeconds(61);
    for (int guess = 0; guess < 10; guess++) {
      assertThat(status(logins, AFAR, fromTab("other", "ops:" + guess))).isEqualTo(401);
    }

    assertThat(status(logins, AFAR, fromTab("mine", "ops:secret"))).isEqualTo(200);
    assertThat(status(logins, AFAR, fromTab("other", "ops:secret"))).isEqualTo(429);
    assertThat(status(logins, AFAR, fromTab("mine", "super:root"))).isEqualTo(429);
  }

  private static HttpHeaders fromTab(String tab, String userAndPassword) {
    HttpHeaders headers = offering(userAndPassword);
    headers.add("X-Console-Tab", tab);
    return headers;
  }

  private static HttpHeaders offering(String userAndPassword) {
    String encoded = Base64.getEncoder().encodeToString(userAndPassword.getBytes(UTF_8));
    return headers("Authorization", "Basic " + encoded);
  }

  private static HttpHeaders headers(String... namesAndValues) {
    HttpHeaders headers = new DefaultHttpHeaders();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      headers.add(namesAndValues[i], namesAndValues[i + 1]);
    }
    return headers;
  }

  private static int status(Logins logins, InetAddress peer, HttpHeaders headers) {
    try {
      logins.identify(peer, headers);
      return 200;
    } catch (Refusal refusal) {
      return refusal.status();
    }
  }
}
