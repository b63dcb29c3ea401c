# Checking a record of clients against the promises, before 0.6.1

2027-01-10 · current

A model that wrote none of the code ran ec34eee4 as real processes for an hour, on four cores that were 55 to 96% busy. It recorded every frame of its own clients under faults, and replayed the record against a model of the tree.
**No acknowledged write was lost, and none of 2.5 million replies was shown to break a promise.** It found [one event out of order](../bugs/watches/bug-a-withheld-event-comes-at-a-reconnect.md).

## The method

    stress.py CHECKOUT/bin/signalbox --keep FOLDER --lanes store,server --load="-think 500"

[The scripts](checking-a-record-of-0-6-1/) need root, Go and `nft`. The recorder and the rig in `power` are earlier testers', with more shapes, roles and refusals.
The clients pipeline ZooKeeper's and Keeper's requests under quotas and ACLs, with containers, TTLs, locks and every kind of watch, and break their own connections. Seven ways of spoiling a record each drew a complaint, one of them only in a second record.

## What held

Each row is one run, unless it says otherwise. Servers were also killed, drained, paused or cut off in most.

| Run | Options | Replies | Events |
|---|---|---|---|
| Three copies, with kills, cuts, resets and wipes | | 351,576 | 668,275 |
| Five nodes, through `voters` and `copies` | `--lanes voters` | 211,848 | 360,429 |
| `combined` nodes | `--combined` | 106,053 | 186,839 |
| 400 MB of data, with 9,360 sets of 100 kB | `--ballast 400` | 248,761 | 471,245 |
| Five voters in three zones with links of 15 to 40 ms, losing a zone again and again | `REGIONS=1`, `--lanes zone` | 94,052 | 154,173 |
| FoundationDB, with kills, pauses, cuts, resets and new coordinators; three runs | `--fdb 4 --lanes fdb` | 127,214 | 237,723 |
| Rate limits that come and go | `--lanes limit --check=-refusals` | 151,824 | 245,053 |
| A store that fills and empties | `--lanes fill --check=-refusals` | 190,411 | 353,349 |
| Pipelines of up to 3,500 calls | `-depth 3500` | 305,425 | 437,939 |
| An overload, with 27,433 calls refused | role `flood` | 278,080 | 451,384 |
| Containers, ephemerals and recursive removes under hard quotas | `-rich -richer e0` | 119,183 | 145,877 |
| 70 listeners that share watches and stop reading | `SMALL_BUFFERS=1`, role `follower` | 70,677 | 868,693 |
| Caches of 3,000 watches, and old passwords | roles `cache`, `churner` | 185,429 | 350,601 |
| Drains only | `--check=-drains` | 67,768 | 75,102 |

- **Stock clients.** `stock/fleet.py` ran Java with Kerberos on both of its sockets, Curator, kazoo, Go, Node.js, C and ClickHouse's client. It did so once on `combined` nodes, and once with two of three servers failing at a time.
  They raised protected counters 7,363 times, got 10,369 one-shot events and took 2,453 locks. No read passed its event, no lock had two holders, and no session expired. ClickHouse's rows were right.
- **d9f709d5.** `power/five.py` cut the power of the leader and another old voter the moment that `copies 5` returned, beside slow disks. Writes went on all seven times. It was not run on the code before that fix.
- **Losses of power.** `power/random-faults.py` ran 17 episodes of resizing and 26 of five copies with damaged, old and empty disks. Nothing was lost or wrong.

## What looked wrong

- **Every session ended, though no write was lost.** On `combined` nodes one disk was wiped, and a second node crashed and had its directory copied, while the third stayed up. The store took that for a rollback: versions jumped, and new ephemerals waited.
  `FIRST=wipe power/moved.py` shows it again. It does not happen if the directory is not copied, if that node stopped cleanly, or if the first only lost power. Two of three disks could not be vouched for, so the caution seems right. But no guide warns whoever moves a directory.
- A quota's bytes were off in 13 reads of the run with ephemerals, by 6 in the three that we read. That fits the documented exception for an ending session, and was not traced.
- In the run with 400 MB the checker put two unanswered `setACL`s in the wrong order, and all that followed on that znode drew complaints. By hand the replies fit. That mistake is still in the checker, and that run's later complaints were not read one by one.
- The checker also confused unanswered creates under a quota, and did not know ClickHouse's error for a quota, nor `CONNECTIONLOSS` among a multi's steps. Those are mended. So is a role that wrote to a znode which it had never made.

## Leads

- With slow links between zones, one server's writes waited 8 to 12 s between two faults, and ended just after another server was paused. The script was starting eight JVMs just then. `contended.py` tries such links and busy znodes alone, and its worst wait was 0.6 s.
- Containers or TTL nodes stayed childless for 7.1 to 8.6 s in three runs, during faults. About 5 s is promised.
- On a FoundationDB that was starved of CPU, three live sessions with a T of 10 s expired amid outages of up to 41 s. Two had handshakes unanswered by a server that answered a few others. With a third of the clients none did.

## Not tried

- Rust's client, since its registry could not be reached.
- TLS, a required login, Kerberos in kazoo or C, and a KDC that fails.
- FoundationDB with an old disk or with delay between its processes, and a cluster that mixes releases.
- Bans and evictions in a record, and anything on idle cores, where nodes poll.
