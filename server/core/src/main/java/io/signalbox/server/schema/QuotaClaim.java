package io.signalbox.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.contract.Key;
import io.signalbox.contract.Mutation;
import io.signalbox.contract.Range;
import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.auth.Permission;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.data.ACL;

/**
 * Says who has tightened a hard limit on a subtree that was too large to look through. Until a
 * recount finds that they have rights throughout, the limit holds only where they have some. A
 * claim goes with the node that holds the limits, and is new in the format 0.3.
 *
 * @param provenLimits the text of the limits that go on holding everywhere
 */
public record QuotaClaim(Credentials author, String provenLimits) {
  /** Whether the caller has no right to change the node, and so none to limit it. */
  public static boolean isClosedTo(Caller caller, Node node) {
    return !node.allows(Permission.ADMIN, caller)
        && !node.allows(Permission.CREATE, caller)
        && !node.allows(Permission.WRITE, caller);
  }

  /** The claim of the quota on the path, if it has one. */
  public static RangeRead<Optional<QuotaClaim>> on(String path) {
    return new RangeRead<>(
        Range.startingWith(key(path)),
        1,
        rows -> rows.stream().findFirst().map(row -> decode(ByteBuffer.wrap(row.value()))));
  }

  public void write(String path, TransactionBuilder into) {
    into.add(new Mutation.Set(key(path), encode()));
  }

  /** The ids are written as those of an ACL. */
  public byte[] encode() {
    byte[] limits = provenLimits.getBytes(UTF_8);
    List<ACL> entries = author.ids().stream().map(id -> new ACL(0, id)).toList();
    byte[] ids = Acls.keep(entries).orElseThrow();
    ByteBuffer value = ByteBuffer.allocate(Short.BYTES + limits.length + ids.length);
    return value.putShort((short) limits.length).put(limits).put(ids).array();
  }

  public static void replace(String path, Optional<QuotaClaim> claim, TransactionBuilder into) {
    claim.ifPresentOrElse(it -> it.write(path, into), () -> remove(path, into));
  }

  public static void remove(String path, TransactionBuilder into) {
    into.add(new Mutation.Clear(key(path)));
  }

  public static QuotaClaim decode(ByteBuffer value) {
    byte[] limits = new byte[value.getShort()];
    byte[] ids = new byte[value.get(limits).remaining()];
    value.get(ids);
    var author = new Credentials(Acls.decode(ids).stream().map(ACL::getId).toList());
    return new QuotaClaim(author, new String(limits, UTF_8));
  }

  private static Key key(String path) {
    return Keyspace.node(Quotas.limitsNode(path), Keyspace.QUOTA_CLAIM);
  }
}
