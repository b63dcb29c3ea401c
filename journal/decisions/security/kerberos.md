# Kerberos: checked on threads of its own, against the keytab alone

2027-01-05 · current

## Problem

Sites that run Kafka, HBase or Solr under Kerberos have `sasl:` ids in their ACLs, and could not move at all. The JDK has
the mechanism, GSSAPI, as it has DIGEST-MD5. But DIGEST-MD5 is a hash of a few hundred bytes, which a serving loop can do
in passing, while the JDK's Kerberos looks at the keytab's file during a login, and may look up a host's name. A loop
that waits for a disk or for DNS holds up thousands of sessions.

## Options

These were weighed, not measured. Only the last was built.

1. **Run it on the loop, with the keys read once at the start.** It needs no new seam. Keys could then not be rotated
   without a restart, and a dead server's clients, who all log in at once, would do their decryption between other
   clients' writes.
2. **Log in to the KDC with JAAS, and keep the ticket fresh**, as ZooKeeper does. A server that only accepts logins
   has no use for a ticket of its own, and this would make the KDC something that a server needs in order to start.
3. **Give the layer an interface that answers later, and implement it outside the layer.**

## Choice

The third. `SaslExchange` takes a token and gives an outcome on any thread, and `Login` brings that back to the loop. DIGEST-MD5 goes
the same way, so there is one path, and the layer's tests can hold a login back for as long as they like. The session takes no
other step meanwhile, so a request that was pipelined behind a login is judged by the id that the login proved.

- The protocol names no mechanism. ZooKeeper has one for the whole server. Here the first byte of the first token chooses,
  so a site can move its clients from passwords to Kerberos one by one.
- Waiting logins are bounded, at 64 MB. Past that the server closes the connection and does not refuse the login, because the Java client
  treats a refusal as final, and a burst of logins would then cost sessions.
- The host and the realm are removed only from principals of the server's own realm. Otherwise `kafka@PARTNER` would become `kafka`.

`KerberosTest` runs the stock Java client, and kazoo with MIT's library, against a cluster and Apache Kerby's KDC.

## Wrong guesses

The test that a server does not start without its key hung, because the server started. Kerby's call that "creates and exports" a principal
writes every principal that it knows into the keytab. Until that was found, every keytab in the test held the keys of all who were made before it.
