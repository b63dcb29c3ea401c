# Clients find the servers

2027-01-10 · current

**Problem.** A model that ran 0.5 as a platform team would added a server in 3.3 s, and no client ever came to it. After a promotion, clients that did
not list the standby stayed cut off. Behind a balancer, ACLs, limits and bans saw one address.

## Where the list lives

Curator reads `/zookeeper/config` with a watch, so the list has to look like that znode's data.

| Option | For | Against |
|---|---|---|
| A key of its own, shown at that path by the servers | No copy can take it along | Every read would test its path, and its watch would need its own events, replay and resumption. |
| Each server publishes itself | No command | It does not know how clients reach it. A list of 40 gives each a fortieth of Java's timeout, and each restart would wake every client. |
| The znode's real data, set by a command | Servers need no change at all | Every copy of the tree must leave it out. |

We chose the last. Copies are made in three places, and each now passes over that znode's data: the scan (backups, bases and their checks), the decoder of
items (backups of earlier releases, in which a super user may have set it), and the replay of a change (standbys and archives). We first meant to keep the
change out of the stream instead, but that is a test in every recorded set. As it is, an archive's segments hold the change, and no restore applies it.

A standby could have taken the primary's list, for the moment of a promotion. It need not: Curator keeps its list when it finds none.

## Curator drops its chroot

We ran a client with the chroot `/teams` against a list, and then ended its session.

| Curator | ZooKeeper's client | Hears of a change | Its next session |
|---|---|---|---|
| 5.1.0 | 3.6.0 | Only at a reconnect | **Works at the root** |
| 5.5.0 | 3.7.1 | Only at a reconnect | **Works at the root** |
| 5.6.0 | 3.7.2 | At once | Keeps its chroot |

Two such clients could hold the same lock, one in each place. The same happens with a ZooKeeper whose configuration names client ports, but here an operator
turns it on in a running fleet. No frame shows Curator's version or a chroot, so no server can guard against it. We had planned only a line in the guide. Instead the
first `set` is refused without `--no-old-curator`. `set` also connects to each address, since clients with a wholly wrong list can never be corrected.

With Curator 5.9, `AddressesTest` replaces the only server twice and then promotes a standby. Both clients, one with a chroot, keep their sessions.

## The PROXY protocol

The header is read by handlers at the front of the socket's pipeline, which then remove themselves, so a request is read as on any other socket. Reading it on the loop that
accepts would give the address before the link exists, but a socket would have to change loops, and one slow balancer would hold up all accepting. So a proxy's socket first counts
only for the port, and for its client once that is named. The look at a waiting socket's first bytes, which lets a resumption pass a flood, skips the header.

- The header is required from a listed address. If it were optional, a balancer that sends none would let its clients send their own.
- We guessed that Netty's decoder would refuse what is no header. It waits for the end of a line, which a handshake never brings, and it buffers a header of 64 kB whatever
  its limit. A small handler ahead of it checks the signature and the length.
- **Left as it is:** until their headers are read, all of a balancer's new sockets wait in one line, so a flood through it delays other new sessions through it.

Speed was not measured, since neither feature adds code to a request's path.
