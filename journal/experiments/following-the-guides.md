# Following the guides from a fresh clone

2027-01-05 · current

## Problem

The tests run most commands, but none reads a guide as a new user does. So somebody who had written none of it cloned the
repository, began with an empty Maven cache, and typed the documented commands. Most ran on `cd4f3d4`, and the rows marked * on later commits of the same day.
Ports and paths were changed, heaps were small, and long runs were cut to seconds. So this says nothing about speed.

## What was run

| Guide | Commands |
|---|---|
| [README](../../README.md), [running](../../docs/quick-start.md) | The first build, which fetched 103 MB. `dev`, `config`, and every verb of `local`, also with zones, five copies and TLS. |
| [Installing](../../docs/operate/install.md), [deploying](../../docs/operate/resize.md) | `bin/release`, and steps 3 to 6 on hosts in network namespaces. Then a rolling restart, `--join`, `remove`, and the replacement of a dead node. Growing from one node*. |
| [Upgrading](../../docs/operate/upgrade.md) | `upgrade`, with nothing to confirm. The rehearsal with `chaos --upgrade-to`, between two tarballs*. |
| [Migrating](../../docs/migrate/from-zookeeper.md) | The rehearsal, a cut-over from three ZooKeeper servers, the way back, `backup`, `restore --above` and `export --backup`. A small `FullSizeCutOverTest`*. |
| [Security](../../docs/operate/security.md), [the console](../../docs/operate/console.md) | `certificates`, Java and kazoo clients over TLS, DIGEST-MD5, the super user, the audit log, quotas, every `inspect`, and the console's API. |
| [FoundationDB](../../docs/operate/foundationdb.md)* | `server`, `local up`, `restore`, `backup`, `export` and `chaos`. |
| [The benchmark](../../testing/bench/README.md) | Every workload, though only one kind of `greedy` and no `--overload`. `--simulate`, `--machines`, `report`, `plot`, `bin/measure` and `bin/zookeeper-reference`. `redraw` gave the committed plots unchanged. |
| [Contributing](../../CONTRIBUTING.md), [guarantees](../../docs/develop/guarantees.md) | `bin/test` for one class, `simulate`, `chaos` with `--fleet`, `--backups`, `--check` and `--trace`, `bin/fuzz`, `bin/refresh-defects` and `bin/plant-defects --check`. Of `bin/nightly`, the stages `seeds`, `fuzz` and `applications`*. |

## What was wrong

No command lost data or gave a wrong answer to a client. These things differed from the text, or would have left a user stuck.

| What happened | What was mended |
|---|---|
| `remove` ended by saying that the removed node "belongs to another cluster". That node had yet to hear of its removal. | It now says "not a member", and `OperatorTest` has the case. |
| With the example's `store.nodes` left as it is, `store` advised `--id`, which cannot help. | It prints the list, and says that none of it is this machine. |
| On an installed machine, `status` without `--config` said to check settings that were right, but that it had never read. | It says to give `--config`. |
| `backup` into a missing directory said "no such file" of the file that it was to create. | It names the cause, and the guide says that the directory must exist. |
| A second `local up` without options came back on the default port, with one server and without TLS. | The guide says to give the options again. Saving only some of them would be harder to predict. |
| `chaos --foundationdb` did not find the client library where the guide said that it may lie. Only `bin/test` looks there. | The guide. |
| The console's `curl` example used HTTPS, which the example configuration does not turn on. | The guide. |
| A node that joins goes by its IP address, where the guide showed a name. | The guide. |
| The trial export was to go into the directory of the trial import's cluster. | The guide. |

## What was not run

- **`docker` and `systemctl`,** because the machine has no container engine and systemd does not run there. The unit's command was started by hand as the unit's user, and
  `systemd-analyze verify` accepts the unit.
- **`zkCli.sh`,** which is not installed there. Its class `ZooKeeperMain` was run from ZooKeeper's jars in its place.
- **Kerberos, Prometheus, Grafana, `force-rejoin --accept-data-loss`, `chaos --connect` and the commands on separate machines** were not tried by hand.
- **The whole of `bin/test` and `bin/plant-defects`, and `chaos --all-faults`,** were left to the round's final check.
