package io.signalbox.cli.roll;

import io.signalbox.runtime.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.List;

/**
 * A store node or a server, through all its restarts.
 *
 * @param address as 'status' has it, so for a server the one for clients
 */
public record Node(boolean isStore, String address) {
  /** A server goes by its machine's own name, and a store node by what the operator has listed. */
  boolean isOnMachineOf(Address other) {
    String host = Address.parse(address).host();
    return host.equals(other.host())
        || !Collections.disjoint(addressesOf(host), addressesOf(other.host()));
  }

  private static List<InetAddress> addressesOf(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException _) {
      return List.of();
    }
  }

  @Override
  public String toString() {
    return (isStore ? "the store node " : "the server ") + address;
  }
}
