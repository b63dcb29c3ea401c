package io.signalbox.cli.config;

import io.signalbox.foundationdb.FoundationDbSettings;
import io.signalbox.protocol.Call;
import io.signalbox.runtime.Address;
import io.signalbox.server.config.ClientLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Every key of the configuration. To add one, declare it here. */
public final class Settings {
  /**
   * Tells who changed what. It is off because it needs room on a disk, about 180 bytes a line, and
   * servers otherwise keep nothing. Turn it on if you must account for changes. Its cost in speed
   * was not measured. See journal/audit-log.md.
   */
  public static final Setting<Optional<Path>> AUDIT_DIR =
      new Setting<>(
          "audit.dir",
          Values.optional(Path::of),
          "",
          "Turns the audit log on. A server writes it to audit-PORT.log in this directory.");

  public static final Setting<Integer> AUDIT_MAX_MEGABYTES =
      new Setting<>(
          "audit.max-megabytes",
          Values.between(10, Integer.MAX_VALUE),
          "10000",
          "How much a server keeps of its audit log, in ten files. The oldest is then deleted.");

  /**
   * Lets an operator mend an ACL that locks all out. Off, since all would know a default. Set it
   * before you use ACLs. Not measured. The nearest entry is journal/access-control.md.
   */
  public static final Setting<Optional<String>> AUTH_SUPER_DIGEST =
      new Setting<>(
          "auth.super-digest",
          Values.optional(Values::digest),
          "",
          "super:BASE64, as ZooKeeper's superDigest. Whoever knows its password passes every ACL.",
          true);

  /**
   * Lets clients prove {@code sasl:} ids. It is off because only a site can supply the users or the
   * keytab. Set it if ACLs name such ids. Nothing was measured. See journal/kerberos.md.
   */
  public static final Setting<Optional<String>> AUTH_JAAS_FILE =
      new Setting<>(
          "auth.jaas-file",
          Values.optional(Values::text),
          "",
          "A JAAS file, as ZooKeeper's. Its section Server names a Kerberos keytab, the users of SASL"
              + " DIGEST-MD5, or both.");

  /**
   * Lets one ACL cover a service on all its hosts. It is off, as in ZooKeeper, because those hosts
   * then share their rights. Turn it on if your ACLs name users without hosts. Nothing was
   * measured. See journal/kerberos.md.
   */
  public static final Setting<Boolean> AUTH_KERBEROS_REMOVE_HOST =
      new Setting<>(
          "auth.kerberos.remove-host",
          Values::flag,
          "false",
          "Makes kafka/host@REALM the user kafka@REALM, as ZooKeeper's removeHostFromPrincipal.");

  /**
   * Lets ACLs name users by their short names. It is off, as in ZooKeeper, because ACLs with whole
   * names then match nobody. Turn it on if your ZooKeeper had it on. Nothing was measured. See
   * journal/kerberos.md.
   */
  public static final Setting<Boolean> AUTH_KERBEROS_REMOVE_REALM =
      new Setting<>(
          "auth.kerberos.remove-realm",
          Values::flag,
          "false",
          "Makes ann@REALM the user ann, as ZooKeeper's removeRealmFromPrincipal. Principals of"
              + " other realms than the server's keep their whole names.");

  /** As {@link #AUTH_SUPER_DIGEST} in all respects. Set it if operators log in by SASL. */
  public static final Setting<List<String>> AUTH_SUPER_USERS =
      new Setting<>(
          "auth.super-users",
          Values::texts,
          "",
          "SASL users that pass every ACL, with commas between, as ZooKeeper's superUser.");

  /**
   * Keeps a client from taking, in an empty tree, a lock that another holds in ZooKeeper. It is off
   * because a cluster that is never loaded would never serve. Turn it on for a migration or a
   * restore. Nothing was measured. See journal/awaiting-an-import.md.
   */
  public static final Setting<Boolean> CLUSTER_AWAIT_IMPORT =
      new Setting<>(
          "cluster.await-import",
          Values::flag,
          "false",
          "Servers grant no session until an import or a restore of their store has finished, so"
              + " that no client finds an empty tree.");

  public static final Setting<String> CLUSTER_NAME =
      new Setting<>(
          "cluster.name",
          Values::text,
          "signalbox",
          "Nodes refuse those of a cluster with another name.");

  /**
   * Keeps strangers off the nodes' own ports, which bypass every ACL. It is off because it needs
   * certificates, and a cluster on loopback does not. Turn it on for more than one machine. TLS on
   * every link took 20 to 24% off the peak rate of writes. See journal/tls.md.
   */
  public static final Setting<Optional<String>> CLUSTER_TLS_DIR =
      new Setting<>(
          "cluster.tls-dir",
          Values.optional(Values::text),
          "",
          "A directory with tls.crt, tls.key and ca.crt, for mutual TLS between nodes. 'signalbox"
              + " certificates' makes one.");

  /**
   * Saves certificates, and TLS's cost: 20 to 24% of the peak rate of writes, which was measured
   * only together with the clients' TLS. It is off because those ports bypass every ACL. Turn it on
   * only in a network that you trust with all the data. See journal/tls.md.
   */
  public static final Setting<Boolean> CLUSTER_ALLOW_PLAINTEXT =
      new Setting<>(
          "cluster.allow-plaintext",
          Values::flag,
          "false",
          "Lets nodes listen for each other beyond loopback without TLS. Whoever reaches those"
              + " ports can then read and change everything.");

  public static final Setting<List<Address>> STORE_NODES =
      new Setting<>(
          "store.nodes",
          Values::storeNodes,
          "127.0.0.1:2281",
          "Store nodes through which the others are found, as host:port with commas between. A new"
              + " store is founded by exactly these, which must all have the same list.");

  public static final Setting<String> STORE_DIR =
      new Setting<>("store.dir", Values::text, "data", "Where a store node keeps its data.");

  public static final Setting<Optional<Address>> STORE_ADDRESS =
      new Setting<>(
          "store.address",
          Values.optional(Values::address),
          "",
          "Where a store node listens and the others reach it, as host:port. By default it is the"
              + " one of store.nodes that is on this machine.");

  /**
   * Lets the store outlive a zone. Off, since a node cannot find out its own. Set it if you have
   * three or more. journal/layout.md has the figures of a lost zone.
   */
  public static final Setting<String> STORE_ZONE =
      new Setting<>(
          "store.zone",
          Values::zone,
          "",
          "The rack or availability zone of a store node. Copies are spread so that any one zone"
              + " may be lost.");

  public static final Setting<Integer> STORE_COPIES =
      new Setting<>(
          "store.copies",
          Values.oneOf("3", "5").andThen(Integer::parseInt),
          "3",
          "How many copies a new store keeps of everything, for good: 3 survive any one failure, and"
              + " 5 any two. A node of a store with another number refuses to start.");

  public static final Setting<Boolean> STORE_HOLDS_DATA =
      new Setting<>(
          "store.holds-data",
          Values::flag,
          "true",
          "With false, a new store node takes no partitions, and is preferred as a voter of the"
              + " order log.");

  /**
   * Lets a lone node become a cluster without a backup and a restore. It is off because such a node
   * cannot tell itself from an outgrown image of its disk, and so needs the operator at each start.
   * Turn it on if more nodes will follow soon. Nothing was measured. See
   * journal/bug-a-restored-founder-served-alone.md.
   */
  public static final Setting<Boolean> STORE_MAY_GROW =
      new Setting<>(
          "store.may-grow",
          Values::flag,
          "false",
          "With true, a new store of one node may admit more later, but until it has a second voter"
              + " it waits for force-rejoin at every start. It is fixed when the store is founded.");

  /**
   * A second gained 6 to 28% in a store that was saturated. There is one, since any other must be
   * woken for its messages. Raise it if store-main is full. See journal/one-thread-for-a-round.md.
   */
  public static final Setting<Integer> STORE_FRONT_LOOPS =
      new Setting<>(
          "store.front-loops",
          Values.between(1, 64),
          "1",
          "Threads of a store node that talk to servers. The first is its main thread. A second"
              + " raises the peak rate of a node whose main thread is full, and costs wake-ups.");

  public static final Setting<Integer> STORE_SHARD_LOOPS =
      new Setting<>(
          "store.shard-loops",
          Values.between(1, 64),
          "4",
          "Threads of a store node that hold data.");

  public static final Setting<Optional<Long>> STORE_MEMORY =
      new Setting<>(
          "store.memory",
          Values.optional(Values::memoryBytes),
          "",
          "The most memory that a store node's data and heap take together, such as 24g. Empty means"
              + " what -Xmx says, or else its share of 80% of the machine's or container's.");

  /**
   * Saves running store nodes. Off, since the built-in store needs nothing installed. Set it if you
   * already run FoundationDB. No gain in speed was measured. See journal/foundationdb.md.
   */
  public static final Setting<Optional<Path>> FOUNDATIONDB_CLUSTER_FILE =
      new Setting<>(
          "foundationdb.cluster-file",
          Values.optional(Path::of),
          "",
          "Keeps the data in this FoundationDB cluster, and not in the built-in store.");

  public static final Setting<String> FOUNDATIONDB_PREFIX =
      new Setting<>(
          "foundationdb.prefix",
          FoundationDbSettings::checkPrefix,
          "signalbox",
          "All keys in FoundationDB lie under this name. Servers with the same one serve one tree.");

  public static final Setting<Optional<Path>> FOUNDATIONDB_LIBRARY =
      new Setting<>(
          "foundationdb.library",
          Values.optional(Path::of),
          "",
          "FoundationDB's libfdb_c, if it is not in LD_LIBRARY_PATH or the system's folders.");

  public static final Setting<Integer> FOUNDATIONDB_THREADS =
      new Setting<>(
          "foundationdb.threads",
          Values.between(0, 64),
          "0",
          "Network threads of FoundationDB's client. 0 means one for each of server.loops.");

  public static final Setting<Duration> FOUNDATIONDB_CONNECT_TIMEOUT =
      new Setting<>(
          "foundationdb.connect-timeout",
          Values::duration,
          "15s",
          "How long a process that is starting waits for FoundationDB. Once up, it waits for ever.");

  public static final Setting<String> SERVER_HOST =
      new Setting<>(
          "server.host",
          Values::text,
          "127.0.0.1",
          "The address on which a server listens. 0.0.0.0 means all of them.");

  /**
   * Keeps reads from crossing zones, a gain that was not measured. Off, since a server cannot find
   * out its zone. Set it if the store nodes have zones. See journal/layout.md.
   */
  public static final Setting<String> SERVER_ZONE =
      new Setting<>(
          "server.zone",
          Values::zone,
          "",
          "The zone of a server. It reads from store nodes with the same store.zone while they do"
              + " well.");

  public static final Setting<Integer> SERVER_PORT =
      new Setting<>(
          "server.port",
          Values::port,
          "2181",
          "The port for ZooKeeper clients. 0 takes any free one.");

  /**
   * Hides clients' data and passwords, and lets them prove {@code x509:} ids. It is off because
   * every client then needs TLS too. Turn it on if you do not trust their network. A handshake took
   * 0.8 ms of CPU, and TLS on every link 20 to 24% of the peak rate of writes. See journal/tls.md.
   */
  public static final Setting<Optional<String>> SERVER_TLS_DIR =
      new Setting<>(
          "server.tls-dir",
          Values.optional(Values::text),
          "",
          "A directory with tls.crt, tls.key and ca.crt, for TLS on the port for clients.");

  /**
   * Lets clients move to TLS one by one. It is off because a client that was set up wrongly would
   * send its secrets in the clear unnoticed. Turn it on while they move. Nothing was measured. See
   * journal/tls.md.
   */
  public static final Setting<Boolean> SERVER_ALLOW_PLAINTEXT =
      new Setting<>(
          "server.allow-plaintext",
          Values::flag,
          "false",
          "With server.tls-dir, lets clients without TLS use the same port.");

  public static final Setting<Boolean> SERVER_REQUIRE_CERTIFICATE =
      new Setting<>(
          "server.require-certificate",
          Values::flag,
          "true",
          "Whether a client that uses TLS must show a certificate of its own.");

  public static final Setting<Integer> SERVER_MAX_CONNECTIONS_PER_ADDRESS =
      new Setting<>(
          "server.max-connections-per-address",
          Values.between(1, Integer.MAX_VALUE),
          "30000",
          "The most connections that one server takes from one address, which may be a NAT's.");

  public static final Setting<Integer> SERVER_MAX_HANDSHAKES =
      new Setting<>(
          "server.max-handshakes",
          Values.between(1, Integer.MAX_VALUE),
          Integer.toString(ClientLimits.DEFAULTS.handshakes()),
          "The most connections that have yet to ask for a session. Past it the oldest is closed.");

  public static final Setting<Integer> SERVER_MAX_REQUEST_BYTES =
      new Setting<>(
          "server.max-request-bytes",
          // The Java client lists its watches in requests of a little over 128 kB.
          Values.between(256 << 10, Call.MAX_FRAME_BYTES),
          Integer.toString(Call.DEFAULT_MAX_FRAME_BYTES),
          "A longer request closes its connection, as with ZooKeeper's jute.maxbuffer. It can be"
              + " raised to 8388608.");

  public static final Setting<Integer> SESSION_MAX_WATCHES =
      new Setting<>(
          "session.max-watches",
          Values.between(1, Integer.MAX_VALUE),
          Integer.toString(ClientLimits.DEFAULTS.watches()),
          "The most watches of one session, with those that it has used in its last few timeouts.");

  public static final Setting<Optional<String>> SERVER_PEER_HOST =
      new Setting<>(
          "server.peer-host",
          Values.optional(Values::text),
          "",
          "The address on which a server listens for other servers, if not server.host.");

  public static final Setting<Integer> SERVER_PEER_PORT =
      new Setting<>(
          "server.peer-port",
          Values::port,
          "0",
          "The port on which other servers forward writes. 0 takes any free one.");

  public static final Setting<String> SERVER_ADVERTISED_HOST =
      new Setting<>(
          "server.advertised-host",
          Values::text,
          "auto",
          "The name by which other servers reach this one. auto is the peer port's, or for 0.0.0.0 the"
              + " machine's name.");

  public static final Setting<Integer> SERVER_LOOPS =
      new Setting<>(
          "server.loops",
          Values.between(0, 256),
          "0",
          "Threads that serve clients. 0 means three for every four cores, up to 16. Half as many again own contended nodes.");

  public static final Setting<Duration> SERVER_DRAIN_TIME =
      new Setting<>(
          "server.drain-time",
          Values::duration,
          "5s",
          "After SIGTERM, a server spreads the closing of its connections over this long at most.");

  /**
   * Evens sessions out within about a minute of a rolling restart, and empties a starved server,
   * whose write p99 so fell from 254 ms to 70. It is off because a move closes a healthy
   * connection: ClickHouse then loses its session, kazoo its watches, and Curator its leadership.
   * Turn it on if all your clients take a reconnect well, and otherwise use {@code signalbox
   * rebalance}. See journal/shedding.md.
   */
  public static final Setting<Boolean> SERVER_REBALANCE =
      new Setting<>(
          "server.rebalance",
          Values::flag,
          "false",
          "A server that has far more than its share of sessions, or is starved of CPU while others"
              + " are not, slowly closes connections so that their clients move.");

  /**
   * The word {@code cons} tells which session each connection has. It is off because the password
   * of an imported or exportable session follows from its id. Turn it on if you have no such
   * session, or trust all who reach the port. See journal/session-ids-are-keys.md.
   */
  public static final Setting<List<String>> SERVER_WORDS =
      new Setting<>(
          "server.four-letter-words",
          Values.someOf("ruok", "isro", "srvr", "stat", "cons", "mntr", "conf", "envi"),
          "ruok,isro,srvr,stat,mntr,conf,envi",
          "The words that a server answers, to anyone who reaches its port for clients. Add cons"
              + " only if no session is imported or exportable: its ids open those.");

  public static final Setting<String> HTTP_HOST =
      new Setting<>(
          "http.host",
          Values::text,
          "127.0.0.1",
          "The address on which a node answers /live, /ready and /metrics, to anyone, and on which a"
              + " server has its web console.");

  /**
   * Hides the console's password, which goes with each request. It is off because it needs
   * certificates, and the port is on loopback by default. Turn it on if people log in from other
   * machines. Nothing was measured. See journal/console.md.
   */
  public static final Setting<Optional<String>> HTTP_TLS_DIR =
      new Setting<>(
          "http.tls-dir",
          Values.optional(Values::text),
          "",
          "A directory with tls.crt, tls.key and ca.crt. With it the HTTP port speaks only HTTPS.");

  public static final Setting<String> CONSOLE_ACCESS =
      new Setting<>(
          "console.access",
          Values.oneOf("local-or-login", "login", "off"),
          "local-or-login",
          "Who may use a server's web console: local-or-login lets in its own machine without a"
              + " password unless clients need certificates, login asks everyone for one, and off serves no console.");

  public static final Setting<List<String>> CONSOLE_USERS =
      new Setting<>(
          "console.users",
          Values.listOf(Values::digest),
          "",
          "Who may log in to the console, besides the super user and the users of auth.jaas-file:"
              + " digests of the form user:BASE64, with commas between.",
          true);

  public static final Setting<Integer> SERVER_HTTP_PORT =
      new Setting<>(
          "server.http-port",
          Values::port,
          "0",
          "A server's port for HTTP. 0 takes any free one, which it logs.");

  public static final Setting<Integer> STORE_HTTP_PORT =
      new Setting<>(
          "store.http-port",
          Values::port,
          "0",
          "A store node's port for HTTP. 0 takes any free one, which it logs.");

  /**
   * Lets clients keep their sessions and locks through an export. It is off because such a password
   * follows from the session's id, which every ephemeral node shows. Turn it on, with a rolling
   * restart, shortly before going back to ZooKeeper. Nothing was measured. See journal/export.md.
   */
  public static final Setting<Boolean> SESSION_EXPORTABLE =
      new Setting<>(
          "session.exportable",
          Values::flag,
          "false",
          "Each session that connects gets the password that ZooKeeper would accept after an"
              + " export. As in ZooKeeper, whoever knows a session's id can then take it over.");

  public static final Setting<Duration> SESSION_MIN_TIMEOUT =
      new Setting<>(
          "session.min-timeout",
          Values::duration,
          "4s",
          "A client that asks for a shorter session timeout gets this one.");

  public static final Setting<Duration> SESSION_MAX_TIMEOUT =
      new Setting<>(
          "session.max-timeout",
          Values::duration,
          "40s",
          "A client that asks for a longer session timeout gets this one.");

  public static final Setting<Duration> CONTAINER_GRACE =
      new Setting<>(
          "container.grace",
          Values::duration,
          "3s",
          "How long a container node stays after its last child has gone.");

  public static final Setting<String> LOG_LEVEL =
      new Setting<>(
          "log.level",
          Values.oneOf("error", "warn", "info", "debug"),
          "info",
          "How much a node logs: error, warn, info or debug.");

  private Settings() {}

  /** The settings above, by key. */
  static List<Setting<?>> all() {
    return Arrays.stream(Settings.class.getFields())
        .<Setting<?>>map(
            field -> {
              try {
                return (Setting<?>) field.get(null);
              } catch (IllegalAccessException impossible) {
                throw new IllegalStateException(impossible);
              }
            })
        .sorted(Comparator.comparing(Setting::key))
        .toList();
  }
}
