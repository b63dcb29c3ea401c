# `config` passed two values as one

2027-01-09 · current

**Found by** a model, typing configuration files for 0.4 as people do.

**How it showed.** `signalbox config` passed `store.nodes=a:1 b:1`, `server.host=0.0.0.0:2181` and `store.dir=/a server.port=1`. The last would have founded a store in a directory of that name.

**Cause.** A host and a directory could be any text.

**Fix.** Each is refused with its line and the cause.

**Left as it is.** It also passes `console.users` beside `console.access=off`. That file means what it says, and is how one switches the console off for a while. A refusal would keep such a server from starting after the upgrade.

**Test.** `ConfigurationTest.orIsRefusedWithTheLineAndTheCause`.
