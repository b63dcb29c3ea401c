# Abandoned requests make probes fail

2027-01-09 · current

**Found by** a model, trying to break [the fix for idle connections](bug-idle-connections-failed-the-probes.md). It went with the JDK's server: see [HTTP on Netty's codec](../../decisions/architecture/http-on-nettys-codec.md).

**How it showed.** One address sent `GET /metrics` and reset the connection, 200 times a second. 43 of 119 probes of `/live` from another address failed.

**Suspected cause.** The JDK's server behind `HttpDoor` counts broken exchanges against its own limit until they time out.
