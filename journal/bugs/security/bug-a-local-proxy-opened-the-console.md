# A local proxy opened the console to everybody

2027-01-09 · current

**Found by** a model, listing what the guides admit. It was read, not run.

**Cause.** By default a request needed no login if it came from loopback, named a loopback host and had no proxy's header. A plain reverse proxy can make every request look so.

**Fix.** A server asks everybody for a login by default. `dev` and `local` still let their own machine in, since they are for trying things out.

**Cost.** An operator who used the console on a server's machine must add a user, or set `console.access=local-or-login`. So must a script there that asks `/commands` for a word which is not allowed.

**Tests.** `ConfigurationTest.aServersConsoleAsksEverybodyForALoginByDefault`. `RemoteConsoleTest` logs in with a browser from another network namespace, over HTTPS.
