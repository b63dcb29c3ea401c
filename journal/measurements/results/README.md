# Results

These are the runs behind [version 0.2's results](../results-of-version-0.2.md), which describes the machines.

| File | What it is |
|---|---|
| [separate-machines/rates.json](separate-machines/rates.json) | The main job at rising rates on 128 cores, on `5b918c4`. |
| [separate-machines/rates-0.1.json](separate-machines/rates-0.1.json) | The same on version 0.1, which is `c05ab9a`, on the same machines. |
| [separate-machines/rates-listing-limit.json](separate-machines/rates-listing-limit.json) | The same on `daf2739`, which still had [a limit on listings](../../decisions/capacity/listing-limit.md). |
| [separate-machines/rates-zookeeper.json](separate-machines/rates-zookeeper.json) | The same on five ZooKeeper servers, in the same half hour. |
| [separate-machines/five-minutes.json](separate-machines/five-minutes.json) | 150,000 writes a second on `5b918c4`, until eight of those machines were taken away. |
| [separate-machines/ten-minutes.json](separate-machines/ten-minutes.json) | Ten minutes at that rate, on the next set of machines. |
| [separate-machines/faults.json](separate-machines/faults.json) | There, the store's leader and then a server are killed. |
| [separate-machines/faults-100000.json](separate-machines/faults-100000.json) | The same at 100,000 writes a second. |
| [separate-machines/faults-zookeeper.json](separate-machines/faults-zookeeper.json) | ZooKeeper's follower and then its leader are killed, at 8,000 writes a second. |
| [separate-machines/256-cores.json](separate-machines/256-cores.json) | Rising rates on twice the machines, on `23e2815`. |
| [separate-machines/64-cores.json](separate-machines/64-cores.json) | Rising rates on half the machines, on `ae1a1bf`. |
| [separate-machines/earlier](separate-machines/earlier) | Rates on `282166a` and on 0.1, ten minutes on `858db11`, and 0.1 on quieter hosts. [The journal](../main-job-second-round.md) tells of them. |
| [one-machine/](one-machine/README.md) | The printed figures of the runs on one machine. |
| [shorten.jq](shorten.jq) | Made each JSON file from a run's `--output`, by dropping the addresses and most of the figures for single seconds. |
