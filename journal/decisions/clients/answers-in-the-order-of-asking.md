# Pings and calls are answered in the order of asking

2027-01-08 · current

## Problem

A server answered a ping as soon as a heartbeat covered it, beside the replies. Java, C 3.8, kazoo, Go and Node.js all allow that, and we had taken them for all clients. ZooKeeper answers in the order of asking, and others rely on it.

- The Rust `zookeeper-client`, whose main branch matches replies by order alone, pings just behind its list of watches. It failed 17 reconnects and lost its session and its lock, six times of six.
- The C client of 3.4.5 lost 4 of 10 calls that it made just after a ping. There the reply overtook the ping's answer, which waited for its heartbeat.

## Options

| option | fault |
|---|---|
| Always in order, as ZooKeeper. | Any call of over 2T/3 costs a connection, and restoring many watches might never end. So does any long batch of a client that sends one ping at a time, since we count no served call for a client that pings. |
| In order for clients that we do not recognise. | A guess, which harms whoever looks like Java. |
| **In order, until silence would cost the connection anyway.** | Chosen. A client that matches by order then loses a connection that it might have kept a little longer. |

## Choice

`Outbox` notes how many calls came before each ping. Its answer leaves after their replies, and before the next. It goes ahead at the first of three moments (`Patience`).

| moment | for whom |
|---|---|
| Nothing has been sent for 2T/3, less a second or T/6. | Java, C and Go hang up at 2T/3. |
| Nothing has been heard for T/3 + 0.3 s. | A client that sends one ping at a time waits for this answer. Its lease is about to end, and its replies with it. |
| The ping followed a pause of nearly T/3, and nothing has passed either way for T/3 - 0.6 s. | kazoo hangs up when its next ping is due, up to 0.4 s early. |

An answer that goes ahead passes no event that is held, [but while watches are restored](../watches/pings-and-events.md). The answer that a server used to send unasked, to keep a busy suspect waiting, is gone. Such a client now moves on, and its next handshake is not suspect unless its password is fixed.

On real processes with syncs of 70 ms, six clients that match by order sent 200 calls each, which took 23 s. Their xids began at 5, just below 2^30 and just below 2^31, and three of them pinged. No answer came out of turn. With 0.3 the pinging client with low xids got all 19 answers to its pings out of turn, the four with high xids got 760 to 980 such frames each, and the sixth was hung up on.
Stock C 3.8, Java, kazoo 2.8, Go and Node.js each got such a batch whole beside them, and one of 4,000 calls with T = 4 s.

## The guesses that are left

`ClientLibrary` keeps three. Each chooses only among things that a ZooKeeper may do to any client.

| sign | effect | on a client that it misjudges |
|---|---|---|
| A short handshake, as of Go and Node.js | A hard quota is a system error. A suspect's write waits up to T/2 for a ping. | It gets a plainer error, or a later one. |
| That, and an xid like C's | Events carry no zxid. | It gets the events of ZooKeeper 3.8. |
| SASL with the xid 1, as kazoo's | A login that cannot be answered is left to time out. | It leaves by its own timer. |

A multi that is refused whole had its error in its steps only for high xids. The C library aborts without them, and its xids wrap to low ones in the end. Now every client finds it there, as with ZooKeeper. It has since [returned to the header too](../../experiments/breaking-the-features-together.md).
The price is that kazoo returns that error among the results, where it used to raise it. The tests' client still takes it for the call's error, or every test that expects a multi to succeed would have become weaker.

## Wrong guesses

- We first had only the first moment. It saves kazoo's first ping and not its second, and no client that sends one ping at a time.
- An answer that went ahead at first waited only for events from before its heartbeat. But it has waited for seconds by then, and kept a client from leaving a server on which a newer event was stuck. `WatchTest` showed that.
- When one answer was in its turn and a later one was not, both went after a long silence, though the first had ended it. The checker's new rule found that in its first 80 seeds.

## What stays

Newer kazoo pings on a timer, and hangs up if that ping is unanswered at the next and no frame comes for 10 to 400 ms just then. So by its source, a batch of over 2T/3 whose replies come 100 ms or more apart can cost its connection, as it would with ZooKeeper.
We did not run it. To save it, an answer would have to go ahead while replies flow, which breaks the clients that this entry is about.

**Tests.** `PingOrderTest`. The tests' client fails at any answer to no ping. The history checker holds the order in the simulator, and counts breaches elsewhere, where a server may be of 0.3 (`PongsTest`).
