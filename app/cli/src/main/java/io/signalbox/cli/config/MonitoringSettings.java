package io.signalbox.cli.config;

import java.time.Duration;
import java.util.List;

/** The settings for looking at a node: its log, its HTTP port and the four-letter words. */
public final class MonitoringSettings {
  /**
   * The words cons, dump, wchs, wchc and wchp serve tools that list sessions and watches. They are
   * off, as in ZooKeeper, because each takes time for all that it lists, and three name paths
   * whatever their ACLs. Turn on those that your tools need. With 15,000 sessions each took 0.4 to
   * 1.6 s. See journal/decisions/security/session-ids-are-keys.md.
   */
  public static final Setting<List<String>> SERVER_WORDS =
      Setting.reloadable(
          "server.four-letter-words",
          Values.someOf(
              "ruok", "isro", "srvr", "stat", "cons", "mntr", "conf", "envi", "dump", "wchs",
              "wchc", "wchp"),
          "ruok,isro,srvr,stat,mntr,conf,envi",
          "The words that a server answers to anyone, on its port for clients and as /commands. There are"
              + " also cons and wchs, and dump, wchc and wchp, which name paths whatever their ACLs.");

  public static final Setting<String> HTTP_HOST =
      new Setting<>(
          "http.host",
          Values::text,
          "127.0.0.1",
          "The address on which a node answers /live, /ready and /metrics, to anyone, and on which a"
              + " server has its web console.");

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

  public static final Setting<String> LOG_LEVEL =
      Setting.reloadable(
          "log.level",
          Values.oneOf("error", "warn", "info", "debug"),
          "info",
          "How much a node logs: error, warn, info or debug.");

  public static final Setting<Duration> SLOW_REQUEST =
      Setting.reloadable(
          "log.slow-request",
          Values::durationOrZero,
          "100ms",
          "A read or write that takes this long in a server is logged with its cause, and listed by"
              + " 'signalbox slow'. 0ms turns that off.");

  private MonitoringSettings() {}
}
