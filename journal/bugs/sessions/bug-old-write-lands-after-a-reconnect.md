# An old write landed after its client had reconnected

2027-01-05 · current

**How it showed.** The Java client on its Netty socket sent a write behind a handshake, and the network held both. The client reconnected, and read that the write had not happened. Then it arrived, and undid another client's acknowledged write.

**Cause.** [The old rule](../../decisions/sessions/stale-frames.md) had three gaps. It compared a handshake only with the last connection that *wrote*. It looked only at writes that had come before the answer. And it exempted whichever handshake came after one that it had turned away.

**Fix.** A handshake is suspect unless it shows that it was sent after the last connection's answer: by a zxid from that connection's time, or by its password. Each connection is now told its own, which is derived from
the stored secret and the epoch, so nothing new is stored and all earlier passwords stay good. Behind a suspect handshake `WriteGate` holds every write until the client has shown that it read the answer.
A ping shows that, and for the C client, which sends none while it waits, so does [a probe](../clients/bug-c-client-hangs-during-a-batch.md).

We did not simply hang up at the first write, because an application that resumes with a saved password would then see a connection loss, which it does not with ZooKeeper. Nor can a zxid of zero excuse a handshake: a client that has had no reply yet sends the same.

**Cost.** After a suspect handshake the first write waits for up to T/3. A client that keeps sending meanwhile gets `CONNECTIONLOSS` after a second, and reconnects. That can meet a client which missed a handshake's answer, or uses an old saved password.
A hand-written client that neither takes new passwords nor pings is refused in that case. The comparison with ZooKeeper and `BadRequestTest` had such clients, which now take them.
Passwords have 96 secret bits, where they had 128. They change only from format 0.3 on, and never for a session that can go back to ZooKeeper. Those are judged by the zxid alone, which is as safe, but suspects every client that had no reply on its last connection.

**Attempts to break it.** It held. But the wait was wider than needed, and [has been narrowed](../clients/bug-a-saved-password-could-not-write.md).

**Tests.** `AbandonedHandshakeTest`, from `aHeldWriteDoesNotHappenAfterTheNewConnectionHasOnlyRead` on. The simulator's `ImpatientClient` now sends a write behind every handshake.
