# Following the new guides

2027-01-10 · current

A model that had written none of 0.6 did its new jobs on real processes, with commands taken from the manual, and read the code beside that. It had eight shared cores, and the machine's
load was from 40 to 200 on 32, so no time here is a measurement. "Under load" means `bench fleet --strict` with 2,000 sessions and 1,500 writes a second.

## What did not hold

| Trial | What happened | Now |
|---|---|---|
| `backup s3://backups/signalbox`, with the slash forgotten, beside a series | It succeeded, and MinIO then listed nothing in the folder. `backup list` found no backup, `--keep` deleted none, and a new backup was compared with none. No object was lost. | Refused, as on a disk. An empty listing below an object's name is an error. |
| `may-stop` for a combined node's server, with another node down | Yes, though its HTTP port said no, and stopping it would have stopped the store. | It uses the rule that only `roll` had. |
| A roll whose store node never came back, run again after its removal | It waited for the removed node. This was found by reading, and then shown by a test. | It carries on. A lost server needs `--afresh`, since one that has stopped cleanly looks the same. |
| `roll --only store` on combined nodes | It counted 1/3, 2/3, 4/4, and said that a server was left out which it then started. | It counts and names only what it was asked to restart. |
| `roll` from 0.5 under load | Every new server crashed in the slow log, at its first slow delete. | Another model had just found and fixed that. The trials of `slow` had passed, since they deleted nothing. |
| The same after that fix, with one of three servers killed first | **32 of 2,016 sessions expired or gave up.** | It was [starvation](../measurements/closing-check-upgrades.md#the-expiries-in-a-roll). |
| `slow`, after four pauses of a server of 0.6 s each | The client had four slow sets, and the command listed none. They had waited unread. | The guide says so. |
| Turning on `auth.require-login` by a reload | A watcher without a login got events for its whole timeout of 10 s. | The guide says so. |

The rule for `may-stop` goes by the host, so it also says no for a separate server beside a needed store node. A server could report that it shares a process, which would be exact.
The rule that existed errs on the safe side, and needs no new field.

**The expiries.** The roll stopped the second server 4 s after the first had begun to serve again. That one, with one loop and nothing compiled, then had every client, and requests waited for up to 14 s.
The machine's load was about 200 just afterwards. The likely cause is starved cores, but no run has shown that, and this one was not repeated. If it is, `roll` should perhaps wait until a new server is warm.

## What held

- **`local roll` under load,** once whole, and then interrupted by SIGKILL and by SIGTERM and run again: no wrong answer and no expiry. The load ended during the last roll's servers. Without load it began with a store node that was down.
- **`roll --exec` on combined nodes under load,** with one node killed first, and then a backup to S3: no wrong answer and no expiry.
- **`may-stop`** said no for a store node while another was killed, paused or cut off.
- **A required login.** Of 43 opcodes, Keeper's and unknown ones among them, only the ping and SASL were answered before a login. A resumed session with persistent watches got no event, whether it sent a list, a wrong
  password or half a SASL exchange first. Twenty Java clients with SASL missed none of 1,540 events each through the reload, a roll and two kills. kazoo logged in too.
- **The PROXY protocol,** behind HAProxy and with 23 kinds of header from a script. Headers sent a byte at a time worked. Malformed ones, and those from an address that was not listed, got no session.
- **Published addresses.** Curator 5.6 and 5.9 kept their chroots, also in a new session, and 5.5 dropped it as the guide warns. 5.9 followed a promotion with its session.
- **S3.** `--keep` kept the newest. An upload that was cut after 25 of about 45 MB stored and deleted nothing. `verify` and `restore` refused an object with four bytes changed, and the backup before it restored a tree that `tree diff` found alike.
- **`tree cp`** of 6,064 znodes under nested containers and TTLs of 1 ms, slowed by `--rate`, lost none. A copied TTL node of 40 s went later.
- **`slow`** named slow disks, a slow link and a limit rightly.

**Not tried:** the PROXY protocol with TLS, Kerberos, FoundationDB, `combined` under systemd, AWS itself, and `slow` for contention or overload alone.
