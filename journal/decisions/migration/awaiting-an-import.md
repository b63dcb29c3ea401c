# No session before the import

2027-01-05 · current

## Problem

An independent check of c05ab9a reported two ways in which our own migration guide went wrong. We were given both, and
reproduced them as tests.

A server that was up before `import` served an empty tree. A client that had been given its address could take a lock
that ZooKeeper had already given to another. The guide's only defence was a sentence in bold that said to keep clients away.

The guide also said that the new servers could be added to the connect string beforehand. Curator's ensemble tracker
replaces that string with the client addresses in `/zookeeper/config`, if there are any. Those clients never find the
new servers, and lose their sessions. Our test had used a standalone ZooKeeper, whose config node is empty.

## Options

Only the last was built. None has a cost on the path of requests.

| Option | Verdict |
|---|---|
| Start the servers only after the import. | It adds their start to the cut-over, and one early server is still a disaster. |
| The first server with the setting writes the import's lock into the store. | Servers without the setting would obey too. But there is a moment before the write, and an operator who changes their mind needs a command to undo it. |
| **Each server treats a store that was never loaded as one that is being loaded.** | Chosen. The handshake already reads the import's lock and conflicts on it, so this is one more condition and no new key. |

## Choice

With `cluster.await-import=true` a server hangs up on every handshake until a load has finished. It must not answer
"expired", because the session is still alive in ZooKeeper. `/ready` fails meanwhile, and the log says why.
`MigrationTest` checks this in virtual time, and `FollowingImportTest` runs Curator locks with both services in their
connect string.

The setting is each server's own, so one that lacks it still serves the empty tree. The import then refuses the store
if a session or a node is there, but cannot undo what that client did.

The import reads the config node from its snapshot, and warns before it writes anything if client addresses are there.
A test on a real ensemble shows both that Curator drops the added address and that the import warns. It is only a
warning, since serving on ZooKeeper's own addresses is a sound way out.

## Wrong guesses

The store already recorded the zxid of the last load, and zero looked like a way to say "never loaded". But a
ZooKeeper that was never written to has the zxid zero, so it is the record's presence that counts.
