package io.signalbox.server.quota;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.signalbox.server.auth.Caller;
import io.signalbox.server.auth.Credentials;
import io.signalbox.server.schema.Node;
import io.signalbox.server.schema.QuotaClaim;
import io.signalbox.server.schema.Quotas;
import io.signalbox.server.schema.ReadView;
import io.signalbox.server.schema.TransactionBuilder;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;

/** The {@link QuotaClaim}s that one transaction makes and meets. Each method may miss. */
public final class Claims {
  private final ReadView view;

  /** By the data that hold the limits, so that a request which is taken back leaves no trace. */
  private final IdentityHashMap<Node.Content, Optional<QuotaClaim>> drafted =
      new IdentityHashMap<>(0);

  private final Map<Credentials, Caller> authors = new HashMap<>(0);

  Claims(ReadView view) {
    this.view = view;
  }

  /** Notes new limits on the path whose author has rights throughout. */
  public void prove(Node limits) {
    drafted.put(limits.content(), Optional.empty());
  }

  /** Notes new limits that are no tighter. */
  public void carryOver(String path, Node before, Node after) {
    drafted.put(after.content(), claimOf(path, before));
  }

  /** Notes tighter limits whose author may have no rights on some of the subtree. */
  public void claim(String path, Node before, Node after, Credentials author) {
    String earlier = before.exists() ? new String(Quotas.limits(before), UTF_8) : "";
    String proven = claimOf(path, before).map(QuotaClaim::provenLimits).orElse(earlier);
    drafted.put(after.content(), Optional.of(new QuotaClaim(author, proven)));
  }

  private Optional<QuotaClaim> claimOf(String path, Node limits) {
    if (!limits.exists()) {
      return Optional.empty();
    }
    Optional<QuotaClaim> own = drafted.get(limits.content());
    return own != null ? own : view.get(QuotaClaim.on(path));
  }

  /** After the node at a path has been written. */
  public void write(String nodePath, Node node, TransactionBuilder into) {
    if (node.exists() && drafted.get(node.content()) instanceof Optional<QuotaClaim> claim) {
      QuotaClaim.replace(Quotas.limitedBy(nodePath).orElseThrow(), claim, into);
    }
  }

  /**
   * The limits on the path that hold for a write which that node's ACL allows. They are read with
   * their claim, since the loop's copy may be newer.
   */
  Quota limitsAt(String path, Node guard) {
    String limits = view.get(view.tables().quotas().limitsOn(path)).orElse("");
    return Quota.parse(
        path,
        view.get(QuotaClaim.on(path))
            .filter(claim -> QuotaClaim.isClosedTo(authorOf(claim), guard))
            .map(QuotaClaim::provenLimits)
            .orElse(limits));
  }

  private Caller authorOf(QuotaClaim claim) {
    return authors.computeIfAbsent(claim.author(), author -> new Caller(0, author));
  }
}
