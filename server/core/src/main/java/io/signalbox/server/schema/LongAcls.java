package io.signalbox.server.schema;

import static io.signalbox.server.schema.Keyspace.ACL;
import static io.signalbox.server.schema.Keyspace.LAST_USE;
import static io.signalbox.server.schema.Keyspace.PRESENT;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;

/**
 * The long ACLs of the changes in the shared feed. Each is stored once, under its hash, and a
 * change holds only a <i>reference</i> to it. Otherwise every delete would leave a copy of its
 * parent's. An ACL goes when the last change that refers to it is trimmed.
 */
public final class LongAcls {
  /** A longer one is not copied into any log. */
  public static final int MAX_INLINE_BYTES = 512;

  /** Begins a reference, and no encoded ACL. The ACL's length and its hash follow. */
  private static final byte TAG = 1;

  private static final int HASH_START = 1 + Integer.BYTES;

  private final Versionstamps versionstamps;

  LongAcls(Versionstamps versionstamps) {
    this.versionstamps = versionstamps;
  }

  public static boolean isReference(byte[] acl) {
    return acl.length > HASH_START && acl[0] == TAG;
  }

  public static byte[] referenceTo(byte[] acl) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(acl);
      ByteBuffer reference = ByteBuffer.allocate(HASH_START + hash.length);
      return reference.put(TAG).putInt(acl.length).put(hash).array();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java has SHA-256", e);
    }
  }

  /** That of the ACL for which it stands. */
  public static int lengthOf(byte[] reference) {
    return ByteBuffer.wrap(reference).getInt(1);
  }

  /**
   * Keeps a change's ACL for as long as the feed has that change, which must be the transaction's
   * last with this ACL. It may miss.
   */
  public void keep(byte[] reference, Change last, ReadView view, TransactionBuilder into) {
    if (view.get(lastUse(reference)) == 0) {
      into.add(new Mutation.Set(key(reference, ACL), last.acl()));
    } else {
      into.dependOn(key(reference, ACL));
    }
    into.add(versionstamps.set(key(reference, LAST_USE), last.zxid(), PRESENT));
  }

  /** The result is empty if the changes that refer to it have been trimmed. It may miss. */
  public Optional<byte[]> find(byte[] reference, ReadView view) {
    return view.get(
        new RangeRead<>(
            Range.startingWith(key(reference, ACL)),
            1,
            rows -> rows.stream().findFirst().map(row -> row.value())));
  }

  /** Drops the ACL unless a change after the zxid refers to it. It may miss. */
  public void trim(byte[] reference, long throughZxid, ReadView view, TransactionBuilder into) {
    if (view.get(lastUse(reference)) <= throughZxid) {
      into.dependOn(key(reference, LAST_USE));
      into.add(new Mutation.Clear(key(reference, ACL)));
      into.add(new Mutation.Clear(key(reference, LAST_USE)));
    }
  }

  /** Zero if the ACL is not stored. */
  private RangeRead<Long> lastUse(byte[] reference) {
    return new RangeRead<>(
        Range.startingWith(key(reference, LAST_USE)),
        1,
        rows -> rows.isEmpty() ? 0 : versionstamps.get(ByteBuffer.wrap(rows.getFirst().value())));
  }

  private static Key key(byte[] reference, char item) {
    return Keyspace.longAcl(
        HexFormat.of().formatHex(reference, HASH_START, reference.length), item);
  }
}
