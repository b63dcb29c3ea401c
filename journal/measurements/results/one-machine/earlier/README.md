# Earlier runs on one machine

These files hold the figures that `bin/measure` printed on 2027-01-05, for [`59df923`](59df923.txt), for
[`c05ab9a`](c05ab9a.txt), which is version 0.1, and for [three ZooKeeper servers](zookeeper.txt). The runs' JSON was not kept.
[The journal](../../../cpu-of-a-write.md#the-last-run) compares them.

Three store nodes, four servers and the load generator shared one virtual machine with 32 AMD EPYC cores, on which nothing else ran.
The two commits took turns, three times, and both had the newer commit's generator. No run is left out. Each says how long the
machine waited for its host, and the waits of `59df923` on the last command include ZooKeeper's run after it.

Each command had a fresh cluster. For the older commit, add `--checkout DIR`. For ZooKeeper, put `zookeeper` in place of `signalbox`.

    bin/measure signalbox 'rack-loss --timeout-ms 8000 --keep' \
      'fleet --threads 3 --nodes 1000000 --rate 25000,50000 --seconds 10 --warmup-seconds 8 --keep'
    bin/measure signalbox 'storm --seconds 6 --warmup-seconds 6 --keep' \
      'pipeline --seconds 4 --warmup-seconds 3 --keep' 'herd --rounds 9 --warmup-rounds 3 --keep'
    bin/measure signalbox 'hot-keys --in-flight 1 --contenders 0 --seconds 4 --warmup-seconds 6 --keep' \
      'catch-up --rounds 4 --warmup-rounds 2 --keep'

This `fleet` has all 60,000 sessions, but a third of the nodes.
