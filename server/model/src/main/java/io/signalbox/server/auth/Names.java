package io.signalbox.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.protocol.Jute;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.data.Id;

/**
 * Compares ids in Jute's form, in which ACLs are stored: the scheme and then the id, each after its
 * length. A connection's ids are packed into one array, each after its hash and its length. So a
 * check decodes nothing, and touches one cold object
 * (journal/decisions/requests/judging-an-acl-in-place.md).
 */
final class Names {
  private static final int HEAD_BYTES = 2 * Integer.BYTES;
  private static final byte[] ANYONE = Jute.bytes(new Id(Schemes.WORLD, "anyone"));

  /** As in ZooKeeper, this user of SASL stands in for every other. */
  private static final byte[] SASL_SUPER = Jute.bytes(new Id(Schemes.SASL, "super"));

  private static final byte[] SASL = scheme(Schemes.SASL);
  private static final byte[] IP = scheme(Schemes.IP);

  private Names() {}

  private static byte[] scheme(String name) {
    return Arrays.copyOf(Jute.bytes(new Id(name, "")), Integer.BYTES + name.length());
  }

  static byte[] pack(List<Id> ids) {
    byte[][] names = new byte[ids.size()][];
    int bytes = 0;
    for (int i = 0; i < names.length; i++) {
      names[i] = Jute.bytes(ids.get(i));
      bytes += HEAD_BYTES + names[i].length;
    }
    byte[] packed = new byte[bytes];
    ByteBuffer out = ByteBuffer.wrap(packed);
    for (byte[] name : names) {
      out.putInt(hash(name, 0, name.length)).putInt(name.length).put(name);
    }
    return packed;
  }

  /** Whether the id that lies in this part of an ACL names one of the packed ones. */
  static boolean includeAny(byte[] packed, byte[] acl, int from, int to) {
    if (begins(acl, from, to, ANYONE)) {
      return true;
    }
    boolean isIp = begins(acl, from, to, IP);
    boolean isSasl = begins(acl, from, to, SASL);
    // The hashes spare nearly every comparison, and tell nothing of use.
    int hash = hash(acl, from, to);
    for (int end = 0; end < packed.length; ) {
      boolean hasSameHash = Jute.intAt(packed, end) == hash;
      int start = end + HEAD_BYTES;
      end = start + Jute.intAt(packed, start - Integer.BYTES);
      boolean isNamed =
          isIp
              ? begins(packed, start, end, IP)
                  && Subnet.has(address(acl, from, to), address(packed, start, end))
              : (hasSameHash && isSameSecret(packed, start, end, acl, from, to))
                  || (isSasl && begins(packed, start, end, SASL_SUPER));
      if (isNamed) {
        return true;
      }
    }
    return false;
  }

  private static boolean begins(byte[] bytes, int from, int to, byte[] prefix) {
    return Arrays.equals(bytes, from, Math.min(to, from + prefix.length), prefix, 0, prefix.length);
  }

  private static String address(byte[] bytes, int from, int to) {
    int start = from + IP.length + Integer.BYTES;
    return new String(bytes, start, to - start, UTF_8);
  }

  private static int hash(byte[] bytes, int from, int to) {
    int hash = 0;
    for (int i = from; i < to; i++) {
      hash = 31 * hash + bytes[i];
    }
    return hash;
  }

  /** Takes as long wherever they differ. */
  private static boolean isSameSecret(
      byte[] held, int start, int end, byte[] acl, int from, int to) {
    int difference = (end - start) ^ (to - from);
    for (int i = 0; i < Math.min(end - start, to - from); i++) {
      difference |= held[start + i] ^ acl[from + i];
    }
    return difference == 0;
  }
}
