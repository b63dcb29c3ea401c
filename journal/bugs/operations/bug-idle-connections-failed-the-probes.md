# Idle connections made probes fail

2027-01-09 · replaced in part by [HTTP on Netty's codec](../../decisions/architecture/http-on-nettys-codec.md)

**Found by** a model, reading the guide's list of limits.

**How it showed.** Whoever kept the HTTP port's share of connections open had `/live` and `/ready` turned away, so a supervisor would restart healthy nodes. That takes 64 sockets at a limit of 1,024 open files.

**Cause.** The JDK's HTTP server closes the newcomer when it is full.

**Options.** It gives no handle on a connection that has sent nothing, so nothing can evict one. Netty's HTTP codec would be one more library, and a rewrite of the console's and the commands' handlers.

**Fix.** `HttpDoor` takes the connections, and relays their bytes, TLS or not, to the JDK's server on a loopback port. When it is full, the address with the most connections loses its oldest, as on the ports for nodes. Handlers get the true address from it, and a request that did not come through it gets no answer.

**Cost.** One more listening socket, on loopback. A connection takes three descriptors, so the port has a quarter as many: 512 at most. A process on the node's own machine can still fill the inner port.

**Test.** `HttpDoorTest`.
