package io.signalbox.cli.roll;

import io.signalbox.runtime.Address;

/**
 * A store node or a server, through all its restarts.
 *
 * @param address as 'status' has it, so for a server the one for clients
 */
public record Node(boolean isStore, String address) {
  String host() {
    return Address.parse(address).host();
  }

  @Override
  public String toString() {
    return (isStore ? "the store node " : "the server ") + address;
  }
}
