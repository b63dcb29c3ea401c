package io.signalbox.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.signalbox.importer.Probes.Port;
import org.junit.jupiter.api.Test;

class EnsembleConfigTest {
  @Test
  void itFindsEveryElectionAddressAndClientAddress() {
    var config =
        new EnsembleConfig(
            """
            server.1=one.example:2888:3888:participant;0.0.0.0:2181
            server.2=[fe80::1]:2888:3889|10.0.0.2:2888:3890:participant
            server.3=three:2888:3891:observer;[::1]:2182
            version=100000000""",
            true);

    assertThat(config.clientAddresses()).containsExactly("0.0.0.0:2181", "[::1]:2182");
    assertThat(config.electionAddresses())
        .map(address -> address.getHostString() + " " + address.getPort())
        .containsExactly("one.example 3888", "fe80::1 3889", "10.0.0.2 3890", "three 3891");
    assertThat(config.members())
        .flatMap(member -> member.clientAddress().stream().toList())
        .map(address -> address.getHostString() + " " + address.getPort())
        .containsExactly("one.example 2181", "::1 2182");
    assertThat(config.voters()).map(EnsembleConfig.Member::id).containsExactly(1L, 2L);
    assertThat(config.mayBeQuorum(1)).isFalse();
    assertThat(config.mayBeQuorum(2)).isTrue();
  }

  @Test
  void aClientPortThatIsSetApartFromTheMembersIsNoneOfCuratorsBusiness() {
    assertThat(
            new EnsembleConfig("server.1=a:2888:3888:participant\nversion=0", false)
                .clientAddresses())
        .isEmpty();
    assertThat(EnsembleConfig.of(null).electionAddresses()).isEmpty();
  }

  @Test
  void aFileMayLeaveOutWhatTheNodeSpellsOut() {
    var file =
        new EnsembleConfig(
            "server.1=a:2888:3888\nserver.2=b:2888:3888;2181\nserver.3=c:2888:3888:OBSERVER", true);
    String node =
        "server.1=a:2888:3888:participant\nserver.2=b:2888:3888:participant;0.0.0.0:2181\nserver.3=c:2888:3888:observer";

    assertThat(file.electionAddresses()).hasSize(3);
    assertThat(file.hasSameMembersAs(new EnsembleConfig(node, false))).isTrue();
    assertThat(file.hasSameMembersAs(new EnsembleConfig(node.replace("=b:", "=d:"), false)))
        .isFalse();
  }

  @Test
  void theConfigNodeAloneShowsNothingAboutAQuorum() {
    var node = EnsembleConfig.of("server.1=a:2888:3888:participant".getBytes(UTF_8));

    assertThat(node.hasOneVoter()).isFalse();
    assertThat(node.mayBeQuorum(0)).isTrue();
  }

  @Test
  void membersThatAreOutOfReachHoldUpACutOverIfTheyAreAQuorum() {
    var three = new EnsembleConfig("server.1=a:1:2\nserver.2=b:1:2\nserver.3=c:1:2", true);

    assertThat(
            three.signOfLife(it -> it.getHostString().equals("a") ? Port.CLOSED : Port.UNREACHABLE))
        .get()
        .asString()
        .contains("[2, 3] are out of reach");
    assertThat(
            three.signOfLife(it -> it.getHostString().equals("a") ? Port.UNREACHABLE : Port.CLOSED))
        .isEmpty();
  }
}
