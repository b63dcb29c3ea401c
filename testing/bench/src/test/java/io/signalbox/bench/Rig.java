package io.signalbox.bench;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.signalbox.bench.survey.SurveyCommand;
import io.signalbox.netty.NettyRuntime;
import io.signalbox.runtime.Address;
import io.signalbox.runtime.Loop;
import io.signalbox.runtime.Network;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import picocli.CommandLine;

/**
 * A real ZooKeeper in this process, and the benchmark run against it, directly or through a relay.
 */
final class Rig implements AutoCloseable {
  static final String SMALL_FLEET =
      "fleet --sessions 40 --nodes 200 --locks 2 --rate 1000 --seconds 2 --warmup-seconds 0";

  private static final int TICK_MILLIS = 500;

  private final ZooKeeperServer server;
  private final ServerCnxnFactory connections;
  private final NettyRuntime host = new NettyRuntime();

  record Result(int status, String output) {
    JsonObject json() {
      return JsonParser.parseString(output.lines().toList().getLast()).getAsJsonObject();
    }

    JsonObject stage(int index) {
      return stages().get(index);
    }

    List<JsonObject> stages() {
      return json().getAsJsonArray("stages").asList().stream()
          .map(JsonElement::getAsJsonObject)
          .toList();
    }

    double figure(String name) {
      return stage(0).get(name).getAsDouble();
    }

    long count(String name) {
      JsonObject counts = json().getAsJsonObject("counts");
      return counts.has(name) ? counts.get(name).getAsLong() : 0;
    }
  }

  Rig(Path directory) throws IOException, InterruptedException {
    System.setProperty("zookeeper.forceSync", "no");
    System.setProperty("zookeeper.preAllocSize", "1024");
    server = new ZooKeeperServer(directory.toFile(), directory.toFile(), TICK_MILLIS);
    connections = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 0);
    connections.startup(server);
  }

  ZooKeeperServer server() {
    return server;
  }

  Result run(String arguments) {
    return run(arguments, address(), new StringWriter());
  }

  /** Runs with its output going to the writer, on the script's thread. */
  Result runInto(StringWriter output, String arguments) {
    return run(arguments, address(), output);
  }

  /** Runs with a relay of its own on each connection. */
  Result run(String arguments, Supplier<Relay> relays) {
    Loop loop = host.newLoop("relay");
    Network network = host.network();
    Network.Acceptor acceptor =
        new Network.Acceptor(loop, client -> relays.get().open(loop, network, client, address()));
    try (Network.Listener door =
        network.listen(new Address("127.0.0.1", 0), Relay.MAX_FRAME_BYTES, List.of(acceptor))) {
      return run(arguments, door.address(), new StringWriter());
    }
  }

  @Override
  public void close() {
    host.close();
    connections.shutdown();
  }

  private Address address() {
    return new Address("127.0.0.1", connections.getLocalPort());
  }

  private static Result run(String arguments, Address address, StringWriter output) {
    if (arguments.startsWith("survey ")) {
      return new Result(
          new CommandLine(new SurveyCommand())
              .setOut(new PrintWriter(output))
              .execute(arguments.replace("survey", "--connect " + address).split(" ")),
          output.toString());
    }
    String threads = arguments.contains("--threads") ? "" : " --threads 2";
    int status =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(output))
            .execute((arguments + threads + " --seed 7 --connect " + address).split(" "));
    return new Result(status, output.toString());
  }
}
