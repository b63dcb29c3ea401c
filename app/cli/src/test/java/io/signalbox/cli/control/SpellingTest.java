package io.signalbox.cli.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.signalbox.server.auth.Subnet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator types for a limit or a ban means one thing, or is refused. */
class SpellingTest {
  @ParameterizedTest
  @CsvSource({
    "10.1.2.3, 10.1.2.3/32",
    "10.1.2.3/12, 10.0.0.0/12",
    "0.0.0.0/0, 0.0.0.0/0",
    "::ffff:10.1.2.3, 10.1.2.3/32",
    "::FFFF:a01:200/120, 10.1.2.0/24",
    "[::1], 0:0:0:0:0:0:0:1/128",
    "FD00::7/8, fd00:0:0:0:0:0:0:0/8"
  })
  void eachSubnetHasOneName(String typed, String name) {
    assertThat(Subjects.address(typed).name()).isEqualTo(name);
    assertThat(Subnet.has(name, name.substring(0, name.indexOf('/')))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "10.1.2",
        "10.1.2.256",
        "10.1.2.3/33",
        "10.1.2.3/",
        "10.1.2.3:2181",
        "localhost",
        "::ffff:10.0.0.0/8"
      })
  void aMisspeltAddressIsRefused(String typed) {
    assertThatThrownBy(() -> Subjects.address(typed)).hasMessageContaining("no address or subnet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.4.7.19/3", "10.4.7.0/2", "10.4.0.0/1", "10.4.7.19/0", "fd00::7/12"})
  void aPrefixThatHasLostADigitIsRefused(String typed) {
    assertThatThrownBy(() -> Subjects.address(typed)).hasMessageContaining("covers all of");
  }

  @ParameterizedTest
  @CsvSource({
    "500, 500",
    "'1,500', 1500",
    "2k, 2000",
    "1.5M, 1500000",
    "100/s, 100",
    "10MB, 10000000",
    "4 KiB, 4096"
  })
  void amountsMayHaveUnits(String typed, long amount) {
    assertThat(new Amounts.OfBytes().convert(typed)).isEqualTo(amount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "0",
        "-5",
        "1.5",
        "1.000",
        "1,5",
        "1O0",
        "fast",
        "10MB",
        "5/m",
        "99999999999999999999"
      })
  void aMisspeltRateIsRefused(String typed) {
    assertThatThrownBy(() -> new Amounts().convert(typed)).hasMessageContaining("no whole number");
  }
}
