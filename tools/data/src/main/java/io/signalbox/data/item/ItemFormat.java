package io.signalbox.data.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.server.schema.nodes.Lifespan;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.jspecify.annotations.Nullable;

/**
 * An item's bytes in a backup: a letter for its kind, and then its fields, big-endian. Bytes and
 * text follow their length, which is -1 for null, and an ACL's entries follow their number.
 */
public final class ItemFormat {
  private static final byte NODE = 'N';
  private static final byte SESSION = 'S';

  /** Since 0.3. It has a session's fields, and then its limit. */
  private static final byte LIMITED_SESSION = 'L';

  /** Since 0.3. The same, for one that was restored. */
  private static final byte RESTORED_SESSION = 'R';

  /** Since 0.4. */
  private static final byte RULES = 'T';

  /** More than the fields of a fixed size take, in either kind. */
  private static final int FIXED_BYTES = 128;

  private static final int MAX_BYTES_FOR_A_CHAR = 3;

  private ItemFormat() {}

  public static ByteBuffer encode(Item item) {
    return switch (item) {
      case Item.Node node -> {
        // It comes last, where releases before 0.5 pass over it.
        long firstName = node.lifespan().firstName();
        ByteBuffer out = encodeNode(node.withoutFirstName());
        yield (firstName == 0 ? out : out.putLong(firstName)).flip();
      }
      case Item.Rules(byte[] bytes) ->
          putBytes(ByteBuffer.allocate(FIXED_BYTES + bytes.length).put(RULES), bytes).flip();
      case Item.Session session -> {
        ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + session.password().length);
        byte limited = session.isRestored() ? RESTORED_SESSION : LIMITED_SESSION;
        out.put(session.isLimited() ? limited : SESSION);
        out.putLong(session.id()).put((byte) (session.live() ? 1 : 0));
        putBytes(out.putInt(session.timeoutMillis()), session.password());
        yield (session.isLimited() ? out.putLong(session.seenLimit()) : out).flip();
      }
    };
  }

  /** Throws {@link BufferUnderflowException} if the bytes are not an item's. */
  public static Item decode(ByteBuffer in) {
    return switch (in.get()) {
      case NODE -> decodeNode(in).withoutAddresses();
      case RULES -> new Item.Rules(required(bytes(in)));
      case SESSION -> decodeSession(in);
      case LIMITED_SESSION -> decodeSession(in).limitedTo(in.getLong(), false);
      case RESTORED_SESSION -> decodeSession(in).limitedTo(in.getLong(), true);
      default -> throw new BufferUnderflowException();
    };
  }

  /** No less than the node's bytes will take. */
  public static int maxBytes(Item.Node node) {
    int bytes = FIXED_BYTES + maxBytes(node.path());
    for (ACL entry : node.acl()) {
      bytes +=
          Integer.BYTES + maxBytes(entry.getId().getScheme()) + maxBytes(entry.getId().getId());
    }
    return bytes + (node.data() == null ? 0 : node.data().length);
  }

  private static int maxBytes(@Nullable String text) {
    return Integer.BYTES + (text == null ? 0 : MAX_BYTES_FOR_A_CHAR * text.length());
  }

  private static ByteBuffer encodeNode(Item.Node node) {
    ByteBuffer out = ByteBuffer.allocate(maxBytes(node)).put(NODE);
    putBytes(putText(out, node.path()), node.data()).putInt(node.acl().size());
    for (ACL entry : node.acl()) {
      putText(out.putInt(entry.getPerms()), entry.getId().getScheme());
      putText(out, entry.getId().getId());
    }
    out.putLong(node.owner()).putLong(node.lifespan().code());
    out.putLong(node.czxid()).putLong(node.mzxid()).putLong(node.pzxid());
    out.putLong(node.ctime()).putLong(node.mtime()).putInt(node.version()).putInt(node.aversion());
    return out.putLong(node.childrenCreated()).putLong(node.children());
  }

  private static Item.Node decodeNode(ByteBuffer in) {
    var node =
        new Item.Node(
            required(text(in)),
            bytes(in),
            acl(in),
            in.getLong(),
            Lifespan.ofCode(in.getLong()),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getInt(),
            in.getInt(),
            in.getLong(),
            in.getLong());
    return node.lifespan().isContainer() && in.hasRemaining()
        ? node.withFirstName(in.getLong())
        : node;
  }

  private static Item.Session decodeSession(ByteBuffer in) {
    return new Item.Session(in.getLong(), in.get() == 1, in.getInt(), required(bytes(in)));
  }

  private static ByteBuffer putText(ByteBuffer out, @Nullable String text) {
    return putBytes(out, text == null ? null : text.getBytes(UTF_8));
  }

  private static ByteBuffer putBytes(ByteBuffer out, byte @Nullable [] bytes) {
    return bytes == null ? out.putInt(-1) : out.putInt(bytes.length).put(bytes);
  }

  private static <T> T required(@Nullable T field) {
    if (field == null) {
      throw new BufferUnderflowException();
    }
    return field;
  }

  private static List<ACL> acl(ByteBuffer in) {
    List<ACL> acl = new ArrayList<>(1);
    for (int left = in.getInt(); left > 0; left--) {
      acl.add(new ACL(in.getInt(), new Id(text(in), text(in))));
    }
    return acl;
  }

  private static @Nullable String text(ByteBuffer in) {
    byte[] bytes = bytes(in);
    return bytes == null ? null : new String(bytes, UTF_8);
  }

  private static byte @Nullable [] bytes(ByteBuffer in) {
    int length = in.getInt();
    if (length < -1 || length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = length < 0 ? null : new byte[length];
    if (bytes != null) {
      in.get(bytes);
    }
    return bytes;
  }
}
