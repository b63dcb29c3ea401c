package io.signalbox.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.importer.Probes.Port;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The text of ZooKeeper's config node, or of its configuration. Each member has a line such as
 * {@code server.1=host:2888:3888:participant;host:2181}, and a server that stands alone has none.
 *
 * @param isCertain whether the ensemble is known to run by it: see {@link Membership}
 */
record EnsembleConfig(String text, boolean isCertain) {
  private static final Pattern CLIENT_ADDRESS = Pattern.compile("(?m)^server\\.[^;\\n]*;(.+)$");

  /** A member with several networks lists its addresses with bars between. */
  private static final Pattern ELECTION_ADDRESS =
      Pattern.compile("[=|]\\[?([^=|\\[\\]\\n]+?)\\]?:([0-9]+):([0-9]+)(?=[|;]|:\\p{Alpha}|$)");

  private static final Pattern MEMBER = Pattern.compile("(?m)^server\\.([0-9]+)=.*$");
  private static final Pattern CLIENT_PORT = Pattern.compile(";\\[?([^;]*?)\\]?:([0-9]+)(?=;|$)");
  private static final Pattern NO_MAJORITY = Pattern.compile("(?m)^(group\\.|oraclePath=)");
  private static final Pattern ANY_HOST = Pattern.compile("[0.:]*");

  /**
   * One line.
   *
   * @param peerPorts those on which it hears the other members
   */
  record Member(
      long id,
      boolean votes,
      List<InetSocketAddress> electionAddresses,
      List<Integer> peerPorts,
      Optional<InetSocketAddress> clientAddress) {}

  static EnsembleConfig of(byte[] data) {
    return new EnsembleConfig(data == null ? "" : new String(data, UTF_8), false);
  }

  EnsembleConfig uncertain() {
    return new EnsembleConfig(text, false);
  }

  boolean hasSameMembersAs(EnsembleConfig other) {
    return roles().equals(other.roles());
  }

  /** Then the followed server logs each write before it is acknowledged. */
  boolean hasOneVoter() {
    return isCertain && voters().count() <= 1;
  }

  List<String> clientAddresses() {
    return CLIENT_ADDRESS.matcher(text).results().map(found -> found.group(1)).toList();
  }

  /** Unlike a client port, these are never taken over by Signalbox's servers. */
  List<InetSocketAddress> electionAddresses() {
    return members().stream().flatMap(member -> member.electionAddresses.stream()).toList();
  }

  List<Member> members() {
    return MEMBER.matcher(text).results().map(EnsembleConfig::member).toList();
  }

  Stream<Member> voters() {
    return members().stream().filter(Member::votes);
  }

  /** Any voter may be if they have weights or an oracle, and anything if they are uncertain. */
  boolean mayBeQuorum(long voters) {
    return !isCertain || voters > (NO_MAJORITY.matcher(text).find() ? 0 : voters().count() / 2);
  }

  /** Why the ensemble may still serve, going by what its election ports answer. */
  Optional<String> signOfLife(Function<InetSocketAddress, Port> probe) {
    List<InetSocketAddress> addresses = electionAddresses();
    List<Port> ports = Probes.each(addresses, probe);
    if (ports.contains(Port.OPEN)) {
      InetSocketAddress running = addresses.get(ports.indexOf(Port.OPEN));
      return Optional.of(
          "a member of the ensemble listens on %s:%d"
              .formatted(running.getHostString(), running.getPort()));
    }
    List<Long> unseen =
        voters()
            .filter(
                member ->
                    member.electionAddresses.stream()
                        .noneMatch(it -> ports.get(addresses.indexOf(it)) == Port.CLOSED))
            .map(Member::id)
            .toList();
    return !unseen.isEmpty() && mayBeQuorum(unseen.size())
        ? Optional.of(
            "the members %s are out of reach, and could serve without the others".formatted(unseen))
        : Optional.empty();
  }

  /** All that decides who makes a quorum. */
  private Set<String> roles() {
    return Stream.concat(
            members().stream().map(it -> it.id + " " + it.votes + " " + it.electionAddresses),
            text.lines().filter(line -> line.startsWith("group.") || line.startsWith("weight.")))
        .collect(Collectors.toSet());
  }

  private static Member member(MatchResult line) {
    List<InetSocketAddress> election = new ArrayList<>();
    List<Integer> ports = new ArrayList<>();
    for (MatchResult found : ELECTION_ADDRESS.matcher(line.group()).results().toList()) {
      election.add(address(found.group(1), found.group(3)));
      ports.addAll(List.of(Integer.valueOf(found.group(2)), Integer.valueOf(found.group(3))));
    }
    Optional<InetSocketAddress> client = Optional.empty();
    Matcher found = CLIENT_PORT.matcher(line.group().strip());
    if (found.find() && !election.isEmpty()) {
      boolean isAny = ANY_HOST.matcher(found.group(1)).matches();
      String host = isAny ? election.getFirst().getHostString() : found.group(1);
      client = Optional.of(address(host, found.group(2)));
    }
    boolean votes = !line.group().toLowerCase(Locale.ROOT).contains(":observer");
    return new Member(Long.parseLong(line.group(1)), votes, election, ports, client);
  }

  private static InetSocketAddress address(String host, String port) {
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(port));
  }
}
