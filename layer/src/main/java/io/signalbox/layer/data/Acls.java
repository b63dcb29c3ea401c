package io.signalbox.layer.data;

import io.signalbox.wire.Jute;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.SetACLRequest;

/** Access control lists as a node holds them. They are kept, but not yet enforced. */
public final class Acls {
  /** Lets a list share a value with the rest of a node's identity. */
  private static final int MAX_BYTES = 64 * 1024;

  private static final int ALL_PERMISSIONS = 31;

  private static final String OCTET = "(25[0-5]|2[0-4]\\d|[01]?\\d?\\d)";
  private static final String IPV4 = OCTET + "(\\." + OCTET + "){3}(/(3[0-2]|[12]?\\d))?";
  private static final String IPV6 =
      "\\p{XDigit}{0,4}(:\\p{XDigit}{0,4}){2,7}(/(12[0-8]|1[01]\\d|\\d?\\d))?";

  /** An address, and perhaps the length of a prefix: 10.0.0.0/8. */
  private static final Pattern NETWORK = Pattern.compile(IPV4 + "|" + IPV6);

  /** The list that allows anyone anything. Nearly every node has it, so it takes no space. */
  static final byte[] OPEN = {};

  private Acls() {}

  /** The result is empty if the list is not valid. */
  public static Optional<byte[]> encode(List<ACL> acl) {
    if (acl.isEmpty() || !acl.stream().map(ACL::getId).allMatch(Acls::isValid)) {
      return Optional.empty();
    }
    List<ACL> distinct = acl.size() == 1 ? acl : acl.stream().distinct().toList();
    if (distinct.equals(anyone(ALL_PERMISSIONS))) {
      return Optional.of(OPEN);
    }
    byte[] bytes = Jute.bytes(new SetACLRequest(null, distinct, 0));
    return bytes.length > MAX_BYTES ? Optional.empty() : Optional.of(bytes);
  }

  public static List<ACL> decode(byte[] bytes) {
    if (bytes.length == 0) {
      return anyone(ALL_PERMISSIONS);
    }
    try {
      return Jute.read(Jute.reader(ByteBuffer.wrap(bytes)), new SetACLRequest()).getAcl();
    } catch (IOException e) {
      throw new UncheckedIOException("a stored ACL is damaged", e);
    }
  }

  static List<ACL> anyone(int permissions) {
    return List.of(new ACL(permissions, new Id("world", "anyone")));
  }

  private static boolean isValid(Id id) {
    if (id.getScheme() == null || id.getId() == null) {
      return false;
    }
    return switch (id.getScheme()) {
      case "world" -> id.getId().equals("anyone");
      case "digest" -> id.getId().split(":").length == 2;
      case "ip" -> NETWORK.matcher(id.getId()).matches();
      case "x509", "sasl" -> true;
      default -> false;
    };
  }
}
