package io.signalbox.data.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The addresses in /zookeeper/config, in the form of ZooKeeper's dynamic configuration. Clients
 * that follow it use only what comes after the semicolon, but their parser wants the rest too.
 */
public record PublishedAddresses(List<Address> all) {
  private static final Pattern CLIENT_ADDRESS = Pattern.compile("(?m)^server\\.\\d+=.*;(.+:\\d+)$");

  public PublishedAddresses {
    all = List.copyOf(all);
  }

  public static PublishedAddresses decode(byte @Nullable [] data) {
    String text = data == null ? "" : new String(data, UTF_8);
    return new PublishedAddresses(
        CLIENT_ADDRESS.matcher(text).results().map(it -> Address.parse(it.group(1))).toList());
  }

  /** The version must rise with each change, as ZooKeeper's does. No addresses make no data. */
  public byte[] encode(long version) {
    List<String> lines = new ArrayList<>();
    for (Address each : all) {
      lines.add(
          "server.%s=%s:2888:3888:participant;%s".formatted(lines.size() + 1, each.host(), each));
    }
    if (!all.isEmpty()) {
      lines.add("version=" + Long.toHexString(version));
    }
    return String.join("\n", lines).getBytes(UTF_8);
  }

  /** As a client's connect string. */
  @Override
  public String toString() {
    return String.join(",", all.stream().map(Address::toString).toList());
  }
}
