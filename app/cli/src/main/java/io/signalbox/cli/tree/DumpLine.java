package io.signalbox.cli.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import io.signalbox.cli.common.CommandFailure;
import io.signalbox.cli.common.Json;
import io.signalbox.data.item.Item;
import io.signalbox.data.tree.Subtrees;
import io.signalbox.data.tree.TreeSource.Found;
import io.signalbox.server.schema.keys.Paths;
import io.signalbox.server.schema.nodes.Acls;
import io.signalbox.server.schema.nodes.Lifespan;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.jspecify.annotations.Nullable;

/** A node as one line of JSON, which docs/operate/tree.md describes. Defaults are left out. */
final class DumpLine {
  /** In the order of their bits. */
  private static final String PERMISSIONS = "rwcda";

  private static final List<ACL> OPEN = Acls.decode(Acls.OPEN);

  /** What a setData has besides its path and its data. */
  private static final int REQUEST_BYTES = 20;

  /** They tell a reader about the node, and a load passes over them. */
  private static final Set<String> STAT_FIELDS =
      Set.of(
          "version",
          "cversion",
          "aversion",
          "czxid",
          "mzxid",
          "pzxid",
          "dataLength",
          "numChildren");

  private String path = "";
  private byte @Nullable [] data = new byte[0];
  private List<ACL> acl = OPEN;
  private long owner;
  private Lifespan lifespan = Lifespan.UNLIMITED;
  private long nextName;
  private long ctime;
  private long mtime;

  private DumpLine() {}

  static String of(Item.Node node) {
    return at(node.path(), node);
  }

  /** The same under another path. */
  static String at(String path, Item.Node node) {
    return begin(path, node).append('}').toString();
  }

  static String withStat(Found found) {
    Item.Node node = found.node();
    return begin(node.path(), found.withCounter())
        + (",\"cversion\":%d,\"aversion\":%d,\"czxid\":\"0x%x\",\"mzxid\":\"0x%x\",\"pzxid\":\"0x%x\","
                + "\"dataLength\":%d,\"numChildren\":%d}")
            .formatted(
                Subtrees.childVersion(node),
                node.aversion(),
                node.czxid(),
                node.mzxid(),
                node.pzxid(),
                node.data() == null ? 0 : node.data().length,
                node.children());
  }

  /** Null unless the bytes are UTF-8. */
  static @Nullable String text(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    return text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(UTF_8), bytes) ? text : null;
  }

  /** Throws if no client could set such data. */
  static void requireRoom(String path, byte @Nullable [] data, int maxRequestBytes) {
    int maxBytes = maxRequestBytes - REQUEST_BYTES - Paths.sizeBytes(path);
    if (data != null && data.length > maxBytes) {
      throw new CommandFailure(
          "the data have more than the %,d bytes that server.max-request-bytes leaves them"
              .formatted(maxBytes));
    }
  }

  private static StringBuilder begin(String path, Item.Node node) {
    StringBuilder line = new StringBuilder(256).append("{\"path\":").append(Json.string(path));
    if (!(node.data() instanceof byte[] data)) {
      line.append(",\"data\":null");
    } else if (text(data) instanceof String text && text.indexOf(0) < 0) {
      line.append(",\"data\":").append(Json.string(text));
    } else {
      line.append(",\"base64\":\"").append(Base64.getEncoder().encodeToString(data)).append('"');
    }
    if (!node.acl().equals(OPEN)) {
      line.append(
          node.acl().stream()
              .map(DumpLine::entryOf)
              .collect(Collectors.joining(",", ",\"acl\":[", "]")));
    }
    switch (NodeType.of(node)) {
      case PERSISTENT -> {}
      case EPHEMERAL -> line.append(",\"ephemeralOwner\":\"0x%x\"".formatted(node.owner()));
      case CONTAINER -> line.append(",\"container\":true");
      case TTL -> line.append(",\"ttl\":").append(node.lifespan().ttlMillis());
    }
    if (Subtrees.nextName(node) != 0) {
      line.append(",\"nextSequence\":").append(Subtrees.nextName(node));
    }
    line.append(",\"version\":").append(node.version());
    return line.append(",\"ctime\":")
        .append(node.ctime())
        .append(",\"mtime\":")
        .append(node.mtime());
  }

  /** As ZooKeeper's shell takes it. Bits that have no letter make it a number. */
  private static String entryOf(ACL entry) {
    StringBuilder letters = new StringBuilder();
    for (char letter : "cdrwa".toCharArray()) {
      if ((entry.getPerms() & 1 << PERMISSIONS.indexOf(letter)) != 0) {
        letters.append(letter);
      }
    }
    boolean hasLetters = entry.getPerms() >>> PERMISSIONS.length() == 0;
    return Json.string(
        "%s:%s:%s"
            .formatted(
                entry.getId().getScheme(),
                entry.getId().getId(),
                hasLetters ? letters : entry.getPerms()));
  }

  /**
   * Throws a {@link CommandFailure} that says what is wrong with the line.
   *
   * @param czxid since a dump has none. It is also the pzxid, if the line has a counter
   */
  static Item.Node parse(String line, long czxid) {
    DumpLine fields = new DumpLine();
    Set<String> seen = new HashSet<>();
    String name = null;
    try (JsonReader in = new JsonReader(new StringReader(line))) {
      in.setStrictness(Strictness.STRICT);
      in.beginObject();
      while (in.hasNext()) {
        name = in.nextName();
        if (!seen.add(name)) {
          throw new CommandFailure("it has %s twice".formatted(Json.string(name)));
        }
        fields.read(name, in);
        name = null;
      }
      in.endObject();
      var _ = in.peek();
    } catch (IOException _) {
      throw new CommandFailure("it is not one whole JSON object");
    } catch (IllegalStateException | IllegalArgumentException _) {
      throw new CommandFailure(
          name == null
              ? "it is not one whole JSON object"
              : "its \"%s\" is not valid".formatted(name));
    }
    if (!seen.contains("path")) {
      throw new CommandFailure("it has no \"path\"");
    } else if (seen.contains("data") && seen.contains("base64")) {
      throw new CommandFailure("it has both \"data\" and \"base64\"");
    }
    return new Item.Node(
        fields.path,
        fields.data,
        fields.acl,
        fields.owner,
        fields.lifespan,
        czxid,
        0,
        seen.contains("nextSequence") ? czxid : 0,
        fields.ctime,
        fields.mtime,
        0,
        0,
        fields.nextName,
        0);
  }

  private void read(String name, JsonReader in) throws IOException {
    switch (name) {
      case "path" -> {
        path = string(in);
        if (!Paths.isValid(path)) {
          throw new CommandFailure("%.200s is not a node's path".formatted(Json.string(path)));
        }
      }
      case "data" -> {
        if (in.peek() == JsonToken.NULL) {
          in.nextNull();
          data = null;
        } else {
          data = string(in).getBytes(UTF_8);
        }
      }
      case "base64" -> data = Base64.getDecoder().decode(string(in));
      case "acl" -> {
        acl = new ArrayList<>();
        in.beginArray();
        while (in.hasNext()) {
          acl.add(parseEntry(string(in)));
        }
        in.endArray();
        require(Acls.keep(acl).isPresent());
      }
      case "ephemeralOwner" -> {
        String id = in.nextString();
        setType(
            id.startsWith("0x") ? Long.parseUnsignedLong(id.substring(2), 16) : Long.parseLong(id),
            Lifespan.UNLIMITED);
      }
      case "container" -> setType(0, in.nextBoolean() ? Lifespan.CONTAINER : Lifespan.UNLIMITED);
      case "ttl" ->
          setType(0, Lifespan.ofTtl(in.nextLong()).orElseThrow(IllegalArgumentException::new));
      case "nextSequence" -> {
        nextName = in.nextLong();
        require(nextName >= 0 && nextName <= 10_000_000_000L);
      }
      case "ctime" -> ctime = time(in);
      case "mtime" -> mtime = time(in);
      default -> {
        if (!STAT_FIELDS.contains(name)) {
          throw new CommandFailure("a node has no %.80s".formatted(Json.string(name)));
        }
        in.skipValue();
      }
    }
  }

  private void setType(long itsOwner, Lifespan itsLifespan) {
    if (itsOwner != 0 || itsLifespan.isLimited()) {
      if (owner != 0 || lifespan.isLimited()) {
        throw new CommandFailure(
            "it has more than one of \"ephemeralOwner\", \"container\" and \"ttl\"");
      }
      owner = itsOwner;
      lifespan = itsLifespan;
    }
  }

  /** No node gets it, but a job is told by it from others of its name. */
  private static long time(JsonReader in) throws IOException {
    if (in.peek() == JsonToken.NUMBER) {
      return (long) in.nextDouble();
    }
    in.skipValue();
    return 0;
  }

  private static String string(JsonReader in) throws IOException {
    require(in.peek() == JsonToken.STRING);
    return in.nextString();
  }

  private static ACL parseEntry(String text) {
    int first = text.indexOf(':');
    int last = text.lastIndexOf(':');
    require(first < last);
    String letters = text.substring(last + 1);
    int bits;
    if (letters.chars().allMatch(it -> PERMISSIONS.indexOf(it) >= 0)) {
      bits = letters.chars().map(it -> 1 << PERMISSIONS.indexOf(it)).reduce(0, (a, b) -> a | b);
    } else {
      bits = Integer.parseInt(letters);
    }
    return new ACL(bits, new Id(text.substring(0, first), text.substring(first + 1, last)));
  }

  private static void require(boolean isValid) {
    if (!isValid) {
      throw new IllegalArgumentException();
    }
  }
}
