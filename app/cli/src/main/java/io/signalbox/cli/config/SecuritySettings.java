package io.signalbox.cli.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The settings for who may do what: logins, TLS, the console and the audit log. */
public final class SecuritySettings {
  /**
   * Tells who changed what. It is off because it needs room on a disk, about 180 bytes a line, and
   * servers otherwise keep nothing. Turn it on if you must account for changes. Its cost in speed
   * was not measured. See journal/decisions/security/audit-log.md.
   */
  public static final Setting<Optional<Path>> AUDIT_DIR =
      Setting.reloadable(
          "audit.dir",
          Values.optional(Path::of),
          "",
          "Turns the audit log on. A server writes it to audit-PORT.log in this directory.");

  public static final Setting<Integer> AUDIT_MAX_MEGABYTES =
      Setting.reloadable(
          "audit.max-megabytes",
          Values.between(10, Integer.MAX_VALUE),
          "10000",
          "How much a server keeps of its audit log, in all its files. The oldest is then deleted.");

  /**
   * Lets an operator mend an ACL that locks all out. Off, since all would know a default. Set it
   * before you use ACLs. Not measured. The nearest entry is
   * journal/decisions/security/access-control.md.
   */
  public static final Setting<Optional<String>> AUTH_SUPER_DIGEST =
      Setting.reloadable(
              "auth.super-digest",
              Values.optional(Values::digest),
              "",
              "super:BASE64, as ZooKeeper's superDigest. Whoever knows its password passes every ACL.")
          .asSecret();

  /**
   * Lets clients prove {@code sasl:} ids. It is off because only a site can supply the users or the
   * keytab. Set it if ACLs name such ids. Nothing was measured. See
   * journal/decisions/security/kerberos.md.
   */
  public static final Setting<Optional<String>> AUTH_JAAS_FILE =
      Setting.reloadable(
          "auth.jaas-file",
          Values.optional(Values::text),
          "",
          "A JAAS file, as ZooKeeper's. Its section Server names a Kerberos keytab, the users of SASL"
              + " DIGEST-MD5, or both.");

  /**
   * Keeps strangers out without certificates. It is off because every client then needs a SASL
   * login. Turn it on once all have one. A request of a client that has logged in costs nothing
   * more. See journal/decisions/security/a-required-login.md.
   */
  public static final Setting<Boolean> AUTH_REQUIRE_LOGIN =
      Setting.reloadable(
          "auth.require-login",
          Values::flag,
          "false",
          "Serves only clients that have logged in by SASL, or as the super user, as ZooKeeper's"
              + " sessionRequireClientSASLAuth.");

  /**
   * Lets one ACL cover a service on all its hosts. It is off, as in ZooKeeper, because those hosts
   * then share their rights. Turn it on if your ACLs name users without hosts. Nothing was
   * measured. See journal/decisions/security/kerberos.md.
   */
  public static final Setting<Boolean> AUTH_KERBEROS_REMOVE_HOST =
      Setting.reloadable(
          "auth.kerberos.remove-host",
          Values::flag,
          "false",
          "Makes kafka/host@REALM the user kafka@REALM, as ZooKeeper's removeHostFromPrincipal.");

  /**
   * Lets ACLs name users by their short names. It is off, as in ZooKeeper, because ACLs with whole
   * names then match nobody. Turn it on if your ZooKeeper had it on. Nothing was measured. See
   * journal/decisions/security/kerberos.md.
   */
  public static final Setting<Boolean> AUTH_KERBEROS_REMOVE_REALM =
      Setting.reloadable(
          "auth.kerberos.remove-realm",
          Values::flag,
          "false",
          "Makes ann@REALM the user ann, as ZooKeeper's removeRealmFromPrincipal. Principals of"
              + " other realms than the server's keep their whole names.");

  /**
   * Lets operators mend any ACL under their own names. Off, since only a site knows who they are.
   * Set it if they log in by SASL. Not measured. The nearest entry is
   * journal/decisions/security/access-control.md.
   */
  public static final Setting<List<String>> AUTH_SUPER_USERS =
      Setting.reloadable(
          "auth.super-users",
          Values::texts,
          "",
          "SASL users that pass every ACL, with commas between, as ZooKeeper's superUser.");

  /**
   * Keeps strangers off the nodes' own ports, which bypass every ACL. It is off because it needs
   * certificates, and a cluster on loopback does not. Turn it on for more than one machine. TLS on
   * every link took 20 to 24% off the peak rate of writes. See journal/decisions/security/tls.md.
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
   * only in a network that you trust with all the data. See journal/decisions/security/tls.md.
   */
  public static final Setting<Boolean> CLUSTER_ALLOW_PLAINTEXT =
      new Setting<>(
          "cluster.allow-plaintext",
          Values::flag,
          "false",
          "Lets nodes listen for each other beyond loopback without TLS. Whoever reaches those"
              + " ports can then read and change everything.");

  /**
   * Hides clients' data and passwords, and lets them prove {@code x509:} ids. It is off because
   * every client then needs TLS too. Turn it on if you do not trust their network. A handshake took
   * 0.8 ms of CPU, and TLS on every link 20 to 24% of the peak rate of writes. See
   * journal/decisions/security/tls.md.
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
   * journal/decisions/security/tls.md.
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

  /**
   * Lets ACLs, limits and bans see the clients behind a balancer. It is off because whoever it
   * names may claim any address. Set it if your balancer sends that header. It costs a request
   * nothing. See journal/decisions/clients/clients-find-the-servers.md.
   */
  public static final Setting<List<String>> SERVER_PROXY_PROTOCOL_FROM =
      Setting.reloadable(
          "server.proxy-protocol-from",
          Values.listOf(Values::subnet),
          "",
          "The addresses or subnets of balancers, with commas between. Each connection from there"
              + " must begin with the PROXY protocol's header, whose client then counts as its address.");

  /**
   * Hides the console's password, which goes with each request. It is off because it needs
   * certificates, and the port is on loopback by default. Turn it on if people log in from other
   * machines. Nothing was measured. See journal/decisions/operations/console.md.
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
          "login",
          "Who may use a server's web console: local-or-login lets in its own machine without a"
              + " password unless clients need certificates or logins, login asks everyone for one, and off serves no console."
              + " For dev and local the default is local-or-login.");

  /**
   * Lets people log in to the console without the super user's rights or a JAAS file. It is off
   * because all would know a default. Set it if they look on from other machines. Nothing was
   * measured. See journal/decisions/operations/console.md.
   */
  public static final Setting<List<String>> CONSOLE_USERS =
      Setting.reloadable(
              "console.users",
              Values.listOf(Values::digest),
              "",
              "Who may log in to the console, besides the super user and the users of auth.jaas-file:"
                  + " digests of the form user:BASE64, with commas between.")
          .asSecret();

  private SecuritySettings() {}
}
