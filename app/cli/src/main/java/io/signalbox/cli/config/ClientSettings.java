package io.signalbox.cli.config;

import io.signalbox.protocol.Call;
import io.signalbox.server.config.ClientLimits;
import java.time.Duration;

/** The settings that clients feel: their limits, and the lives of sessions and containers. */
public final class ClientSettings {
  public static final Setting<Integer> SERVER_MAX_CONNECTIONS_PER_ADDRESS =
      Setting.reloadable(
          "server.max-connections-per-address",
          Values.between(1, Integer.MAX_VALUE),
          "30000",
          "The most connections that one server takes from one address, which may be a NAT's.");

  public static final Setting<Integer> SERVER_MAX_HANDSHAKES =
      Setting.reloadable(
          "server.max-handshakes",
          Values.between(1, Integer.MAX_VALUE),
          Integer.toString(ClientLimits.DEFAULTS.handshakes()),
          "The most connections that have yet to ask for a session. Past it the oldest is closed.");

  public static final Setting<Integer> SERVER_MAX_REQUEST_BYTES =
      Setting.reloadable(
          "server.max-request-bytes",
          // The Java client lists its watches in requests of a little over 128 kB.
          Values.between(256 << 10, Call.MAX_FRAME_BYTES),
          Integer.toString(Call.DEFAULT_MAX_FRAME_BYTES),
          "A longer request closes its connection, as with ZooKeeper's jute.maxbuffer. It can be"
              + " raised to 8388608.");

  public static final Setting<Integer> SESSION_MAX_WATCHES =
      Setting.reloadable(
          "session.max-watches",
          Values.between(1, Integer.MAX_VALUE),
          Integer.toString(ClientLimits.DEFAULTS.watches()),
          "The most watches of one session, with those that it has used in its last few timeouts.");

  /**
   * Lets clients keep their sessions and locks through an export. It is off because such a password
   * follows from the session's id, which every ephemeral node shows. Turn it on, with a rolling
   * restart, shortly before going back to ZooKeeper. Nothing was measured. See
   * journal/decisions/migration/export.md.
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

  /**
   * Spares ClickHouse a frame for each znode that it reads, and lets it use the features that
   * insist on it. It is off because a query then fails whose read is past a limit. Turn it on for
   * those features, if no table is so large. See
   * journal/bugs/clients/bug-clickhouse-could-not-read-a-large-table.md.
   */
  public static final Setting<Boolean> CLICKHOUSE_MULTI_READ =
      Setting.reloadable(
          "clickhouse.multi-read",
          Values::flag,
          "false",
          "Offers the multi read to ClickHouse's new sessions. Replicated refreshable views need it,"
              + " but a query then fails that reads over 16 MB, or too many paths for one request.");

  private ClientSettings() {}
}
