# Runs on one machine

These files hold the figures that were printed on 2027-01-05, for [`daf2739`](daf27398.txt), for [`c05ab9a`](c05ab9a.txt), which is version 0.1,
and for [ZooKeeper](zookeeper.txt). [The entry on version 0.2's results](../../results-of-version-0.2.md#on-one-machine) compares them. The runs' JSON was not kept,
nor the summary's lines for each node's CPU seconds and commit attempts. [Earlier runs](earlier/README.md) are of `59df923`.
[The last runs](final.md), of the main job, a lost rack and the herd, are of `5b918c4`.

Three store nodes, four servers and the load generator shared one virtual machine with 32 AMD EPYC cores, on which nothing else ran.
The older commit, the newer one and ZooKeeper took turns, three times, and all had the newer commit's generator. No run is left out.
Each says how long the machine waited for its host.

Each command had a fresh cluster. For the older commit, add `--checkout DIR`. For ZooKeeper, put `zookeeper` in place of `signalbox`.

## The main job and a lost rack

These ran on a machine whose host was crowded. This `fleet` has all 60,000 sessions, but a third of the nodes. Three ZooKeeper servers
cannot hold that many sessions where a process may open 20,000 files, so it had five. A run stops at the first rate of which under 90% is acknowledged.

    rack='rack-loss --timeout-ms 8000 --keep'
    fleet='fleet --threads 3 --nodes 1000000 --seconds 10 --warmup-seconds 8 --keep --rate'
    bin/measure signalbox "$rack" "$fleet 25000,50000,60000"
    bin/measure zookeeper "$rack"
    bin/measure zookeeper --servers 5 "$fleet 5000,10000,15000,20000"

The two commits then ran again on a quiet machine, without ZooKeeper and without the rate of 60,000. Those runs come last in their files, marked `repeat`.

## The other workloads

These ran on another machine of the same kind.

    bin/measure signalbox 'storm --seconds 6 --warmup-seconds 6 --keep' \
      'pipeline --seconds 4 --warmup-seconds 3 --keep' 'herd --rounds 9 --warmup-rounds 3 --keep'
    bin/measure signalbox 'hot-keys --in-flight 1 --contenders 0 --seconds 4 --warmup-seconds 6 --keep' \
      'catch-up --rounds 4 --warmup-rounds 2 --keep' 'hot-keys --seconds 4 --warmup-seconds 3 --keep' \
      'lone --seconds 2 --warmup-seconds 1 --keep'

The store alone followed `herd`, on a cluster of its own. There each commit had its own generator, because the two stores speak different protocols.

    bin/signalbox local up --dir D --stores 3 --servers 0
    key() { sed -n "s/^$1=//p" D/signalbox.properties; }
    bin/signalbox bench store --connect "$(key store.nodes)" --cluster "$(key cluster.name)" \
      --seconds 6 --warmup-seconds 6 --keep
