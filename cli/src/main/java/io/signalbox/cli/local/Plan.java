package io.signalbox.cli.local;

import io.signalbox.cli.CommandFailure;
import io.signalbox.cli.config.Configuration;
import io.signalbox.runtime.Address;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;

/**
 * The shape of a local cluster, which {@code up} saves for the other verbs. From the first port on
 * come the servers' client ports, then their peer ports, then the store nodes' ports, and last the
 * HTTP ports of the servers and of the store nodes.
 */
record Plan(int stores, int servers, int firstPort, String javaOptions) {
  private static final int PORTS = 100;
  static final String HOST = "127.0.0.1";

  Plan {
    if (stores < 0 || servers < 0 || 2L * stores + 3L * servers > PORTS) {
      throw new CommandFailure("a local cluster has 100 ports: two a store node, three a server");
    }
    if (firstPort < 1 || firstPort > 0x10000 - PORTS) {
      throw new CommandFailure("--port must be from 1 to " + (0x10000 - PORTS));
    }
  }

  static Plan read(Path file) {
    Map<String, String> values = Configuration.read(file);
    return new Plan(
        Integer.parseInt(values.get("stores")),
        Integer.parseInt(values.get("servers")),
        Integer.parseInt(values.get("port")),
        values.get("java-options"));
  }

  void write(Path file) throws IOException {
    Properties values = new Properties();
    values.setProperty("stores", Integer.toString(stores));
    values.setProperty("servers", Integer.toString(servers));
    values.setProperty("port", Integer.toString(firstPort));
    values.setProperty("java-options", javaOptions);
    try (Writer writer = Files.newBufferedWriter(file)) {
      values.store(writer, "Written by signalbox local up");
    }
  }

  List<Address> clientAddresses() {
    return addresses(0, servers);
  }

  List<Address> peerAddresses() {
    return addresses(servers, servers);
  }

  List<Address> storeAddresses() {
    return addresses(2 * servers, stores);
  }

  Address serverHttpAddress(int index) {
    return addresses(2 * servers + stores, servers).get(index);
  }

  Address storeHttpAddress(int index) {
    return addresses(3 * servers + stores, stores).get(index);
  }

  private List<Address> addresses(int offset, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Address(HOST, firstPort + offset + index))
        .toList();
  }
}
