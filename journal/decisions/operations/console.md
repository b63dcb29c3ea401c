# Finding a lock's holder: read the store, then ask the servers

2027-01-05 · current

## Problem

An operator who tried the first round reported that finding who holds a lock took three commands on every server. The
store knows which session owns a node, but only the server with that session's connection knows its address, its user
and which of its watches have not fired. A console had to answer from any server, obey ACLs, and cost the main job nothing.

## Options

We built only the choices in bold, so there are no figures for the others.

| To find a session's connection | For and against |
|---|---|
| Write the address into the session's record | One read answers, even for a client that is away. But rates, latencies and armed watches would still need the servers. |
| Ask the other servers' HTTP ports | Those are on loopback by default, and have no way to trust each other. |
| **Ask their peer ports** | The store already lists them, and they already have mutual TLS. A connection costs nothing until somebody asks. |

The store's records of subscriptions could have answered "who watches this path" alone. But a subscription outlasts the
firing of its watch, so the answer would have named sessions that will hear nothing.

| To log in | For and against |
|---|---|
| A cookie | Servers would have to share its key, or keep logins, and they keep nothing. |
| Any password, as ZooKeeper's digest scheme takes | Anyone who reached the port would see all that is open to `world:anyone`. |
| **A known user's password with each request** | Any server can answer the next one. It needs HTTPS, so the HTTP port got TLS. |

## Choice

`Inspector` reads the store at one version, and then puts one question to every server. The console and
`signalbox inspect` both use it. It is logic like the rest, so its tests run in virtual time. In a server it has a loop
and links of its own, made at the first question. Questions between servers are JSON, since they are rare and a
neighbouring version ignores fields that it does not know.

A name can be a secret. ZooKeeper's ACLs are not inherited, so an open node may lie under a closed one. We name a path that the
viewer did not type only if they may read every node on the way to it.

A loopback address does not prove that a request is local. It is also the address of a proxy, and of a browser that a
hostile page has pointed at the port. So the `Host` header must be local too, and no proxy's header present.

The page is plain JavaScript with no library and no build step. Its two charts take 30 lines,
and nothing has to be fetched, bundled or kept up to date.

`signalbox status` used to say "NOT serving" whenever too few nodes answered it, even if the fault was its own certificate.
It now says "Could not ask" if no node answers, or if those that do still hear the others. When they hear nobody either,
it says "NOT serving", and adds that this is only as far as can be told from here.

## Wrong guesses

- On a cluster whose clients need certificates, the first console let any user of the machine read what the client
  port would have refused them. Such a cluster now always asks for a login.
- We read any ephemeral node as a lock that its owner holds. A waiter's own node, one click away in the tree, would
  then have said "holds". A numbered node now stands for its parent's queue.
