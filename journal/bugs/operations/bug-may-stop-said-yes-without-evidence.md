# `may-stop` said yes without evidence

2027-01-10 · current

**How it showed.** A model, testing the operator's commands on separate networks, stopped the store in two ways, each in two runs of two.

- On a machine that was cut off, `may-stop` said yes for a node of the serving majority.
- Three `combined` nodes had their store on a second network, and one was dead. `may-stop` said yes for a survivor's server, and `roll --only server` restarted both.

**Cause.** A store node that no answering node heard might always stop, however few had answered. And the command guessed from addresses whether a server and a store node are one process.

**Fix.** A silent node is out only if a quorum of the voters has answered. One that refuses the connection is down, so the dead nodes of a store that is really out may still be restarted.
A server's report names the store node of its process, or says that there is none. The report is JSON, so older readers pass over the field. A running server that does not say may have any. The other direction is now asked too: a store node may not stop if its server may not.

**Cost.** Beside a needed store node, no server of 0.6 or earlier may stop. [A store of one copy is an exception](bug-roll-refused-servers-beside-one-store-node.md).

**Left.** A firewall that rejects connections looks like a dead process. A yes still reserves nothing, which would take a new message to the store: `MayStopTest.ofTwoThatAskTogetherOnlyOneIsToldYes` is expected to fail.

**Tests.** `MayStopTest.onlyAQuorumCanTellThatASilentNodeIsNotNeeded`, `RollRulesTest`, and `RollTest.aServerNamesTheStoreNodeInItsProcessThoughTheyShareNoAddress`.
