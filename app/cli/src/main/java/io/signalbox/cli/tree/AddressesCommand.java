package io.signalbox.cli.tree;

import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.store.ClusterOptions;
import io.signalbox.cli.transfer.TransferReport;
import io.signalbox.data.control.PublishedAddresses;
import io.signalbox.data.tree.Editor;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Release;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.cluster.StoredFormat;
import io.signalbox.server.schema.nodes.Nodes;
import io.signalbox.server.tree.Edit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signalbox addresses}. */
@Command(
    name = "addresses",
    description = {
      "Tells clients where the servers are.",
      "It publishes them in /zookeeper/config, which Curator follows. No backup, archive or standby"
          + " takes them along."
    })
public final class AddressesCommand {
  private static final int CONNECT_MILLIS = 3_000;

  /** Java's client gives each address only its share of the session's timeout. */
  private static final int MAX_ADVISED = 8;

  private static final int MAX_ADDRESSES = 32;

  @Command(name = "list", description = "Prints the published addresses, as a connect string.")
  void list(@Mixin ClusterOptions cluster) {
    try (LiveTree tree = LiveTree.toRead(cluster.configuration())) {
      PublishedAddresses published = publishedIn(tree);
      if (published.all().isEmpty()) {
        System.err.println("No addresses are published.");
      } else {
        System.out.println(published);
      }
    }
  }

  /**
   * @param force publishes what this machine cannot reach. It is off because clients that are given
   *     only wrong addresses never hear of the right ones. Give it for addresses of another
   *     network. Nothing was measured. See journal/decisions/clients/clients-find-the-servers.md.
   */
  @Command(name = "set", description = "Publishes these addresses in place of any others.")
  void set(
      @Mixin ClusterOptions cluster,
      @Option(names = "--force", description = "Though this machine cannot connect to each.")
          boolean force,
      @Option(
              names = "--no-old-curator",
              description =
                  "Needed while none are published: no client has both a chroot and Curator before 5.6.")
          boolean hasNoOldCurator,
      @Parameters(
              paramLabel = "HOST:PORT",
              arity = "1..*",
              description = "As the clients reach them, with commas or spaces between.")
          List<String> words) {
    List<Address> addresses = parse(words);
    if (!force) {
      addresses.forEach(AddressesCommand::requireListener);
    }
    if (addresses.size() > MAX_ADVISED) {
      TransferReport.warn(
          "Java's client gives each of these only 1/%s of its session timeout to answer"
              .formatted(addresses.size()));
    }
    var wanted = new PublishedAddresses(addresses);
    System.out.println(
        publish(wanted, hasNoOldCurator, cluster)
            ? "Published " + wanted
            : wanted + " was published already.");
  }

  @Command(name = "clear", description = "Publishes none. Clients keep those that they have.")
  void clear(@Mixin ClusterOptions cluster) {
    publish(new PublishedAddresses(List.of()), true, cluster);
    System.out.println("No addresses are published. Running clients keep those that they have.");
  }

  /** Tells whether anything has changed. Otherwise it wakes no client. */
  private static boolean publish(
      PublishedAddresses wanted, boolean isSafeToBegin, ClusterOptions cluster) {
    try (LiveTree tree = LiveTree.toChange(cluster.configuration())) {
      PublishedAddresses earlier = publishedIn(tree);
      if (earlier.equals(wanted)) {
        return false;
      } else if (tree.store().look(StoredFormat::check).orElse(Release.FORMAT_0_6)
          < Release.FORMAT_0_6) {
        throw new CommandFailure(
            "confirm the upgrade first: the tools of 0.5 would copy the addresses into backups");
      }
      if (earlier.all().isEmpty() && !isSafeToBegin) {
        throw new CommandFailure(
            "nothing was published. Curator before 5.6 would drop the chroot of its connect string,"
                + " and work at the root in its next session. If no client has both, give"
                + " --no-old-curator");
      }
      var run = Changes.newRun("publishAddresses", Nodes.CONFIG, false, 0);
      var editor =
          new Editor(
              tree.store(), run, InstantSource.system(), TransferReport.aside()::say, (_, _) -> {});
      byte[] data = wanted.encode(tree.store().look(ReadView::version));
      Edit.Result result = editor.apply(Edit.set(Nodes.CONFIG, data, -1), wanted.toString());
      if (result != Edit.Result.SET) {
        throw new CommandFailure("%s was not changed: %s".formatted(Nodes.CONFIG, result));
      }
      return true;
    }
  }

  private static PublishedAddresses publishedIn(LiveTree tree) {
    return PublishedAddresses.decode(tree.require(Nodes.CONFIG, true).node().data());
  }

  static List<Address> parse(List<String> words) {
    List<Address> addresses =
        words.stream()
            .flatMap(it -> Stream.of(it.split("[,\\s]+")))
            .filter(it -> !it.isEmpty())
            .map(AddressesCommand::parse)
            .distinct()
            .toList();
    if (addresses.isEmpty() || addresses.size() > MAX_ADDRESSES) {
      throw new CommandFailure("give from 1 to %s addresses".formatted(MAX_ADDRESSES));
    }
    return addresses;
  }

  private static Address parse(String text) {
    try {
      Address address = Address.parse(text);
      String host = address.host();
      boolean isLiteral = host.matches("[0-9.]+|\\[.*]");
      if (address.port() != 0
          && (isLiteral
              ? !InetAddress.ofLiteral(host).isAnyLocalAddress()
              : host.matches("\\w[\\w.-]{0,252}"))) {
        return address;
      }
    } catch (IllegalArgumentException _) {
      // It gets the same advice.
    }
    throw new CommandFailure(
        "'%s' is no address for a client: give HOST:PORT or [IPV6]:PORT, without a chroot"
            .formatted(text));
  }

  private static void requireListener(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MILLIS);
    } catch (IOException failure) {
      String why =
          failure instanceof UnknownHostException ? "unknown host" : CommandFailure.reason(failure);
      throw new CommandFailure(
          "nothing was published, since %s cannot be reached: %s. If clients can, give --force"
              .formatted(address, why));
    }
  }
}
