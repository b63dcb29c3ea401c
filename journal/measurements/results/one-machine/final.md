# The last runs on one machine

These are the figures that were printed on 2027-01-05 for `5b918c4` and for `c05ab9a`, which is version 0.1. They repeat the three workloads
that `534fdf9` can affect: it lets a listing take one place among the reads at low priority. The machine was of [the same kind](README.md), but its host was crowded.

The commits took turns, and both had the newer one's generator. No run is left out, and each says how long the machine waited for its host.
The three workloads shared one fresh cluster, so here `herd` follows `fleet`. For the older commit, add `--checkout DIR`.

    bin/measure signalbox 'rack-loss --timeout-ms 8000 --keep' \
      'fleet --threads 3 --nodes 1000000 --seconds 10 --warmup-seconds 8 --keep --rate 25000,50000' \
      'herd --rounds 9 --warmup-rounds 3 --keep'

A p99 of `failed` means that over 1% of those requests failed, went unanswered or were never sent.

## `c05ab9a`, run 1

The machine waited 130.3 core-seconds for its host.

```
== rack-loss: exit 0 after 25 s
rack-loss rack loss
ephemeralsDeleted 60,000
lastGoneAfterTimeoutMs 2,605.1
goneBeforeTimeout 0
bystanderWriteP99Ms 107.5
bystanderWriteMaxMs 218.1
bystanderReadP99Ms 95.7
liveSessionsExpired 0
wrong answers: 0
cores: rack-loss store 4.3, rack-loss server 7.5
== fleet: exit 0 after 64 s
fleet 25,000/s 50,000/s
offeredPerSecond 25,000 50,000
writesPerSecond 25,048 60,089
readsPerSecond 53,513 113,765
eventsPerSecond 22,203 41,263
writeP99Ms 73.2 2,670.6
readP99Ms 49.2 1,900.5
writeToEventP99Ms 72.2 2,932.7
staleReads 0 0
sessionsExpired 0 0
generatorCores 3.73 5.47
generatorLagP99Ms 8.0 495.6
withinTarget false false
wrong answers: 0
cores: 25,000/s store 4.8, 25,000/s server 8.6, 50,000/s store 6.1, 50,000/s server 10.9
== herd: exit 0 after 19 s
herd herd
lastEventMedianMs 68.1
lastEventWorstMs 77.8
lastRelistMedianMs 116.7
lastRelistWorstMs 148.5
bystanderWriteP99Ms 27.9
bystanderWriteMaxMs 45.6
bystanderReadP99Ms 19.6
watchersMoved 0
eventsOutOfOrder 0
sessionsExpired 0
wrong answers: 0
```

## `5b918c4`, run 1

The machine waited 170.5 core-seconds for its host.

```
== rack-loss: exit 0 after 24 s
rack-loss rack loss
ephemeralsDeleted 60,000
lastGoneAfterTimeoutMs 4,227.1
goneBeforeTimeout 0
bystanderWriteP99Ms 399.4
bystanderWriteMaxMs 495.6
bystanderReadP99Ms 352.3
liveSessionsExpired 0
wrong answers: 0
cores: rack-loss store 4.7, rack-loss server 11.9
== fleet: exit 0 after 61 s
fleet 25,000/s 50,000/s
offeredPerSecond 25,000 50,000
writesPerSecond 24,936 49,423
readsPerSecond 53,607 97,835
eventsPerSecond 22,274 35,217
writeP99Ms 165.9 700.4
readP99Ms 125.4 462.8
writeToEventP99Ms 176.1 643.1
staleReads 0 0
sessionsExpired 0 0
generatorCores 3.74 5.07
generatorLagP99Ms 34.0 368.6
withinTarget false false
wrong answers: 0
cores: 25,000/s store 5.7, 25,000/s server 9.0, 50,000/s store 6.1, 50,000/s server 10.8
== herd: exit 0 after 21 s
herd herd
lastEventMedianMs 80.4
lastEventWorstMs 146.4
lastRelistMedianMs 152.6
lastRelistWorstMs 229.4
bystanderWriteP99Ms 61.2
bystanderWriteMaxMs 119.3
bystanderReadP99Ms 33.0
watchersMoved 0
eventsOutOfOrder 0
sessionsExpired 0
wrong answers: 0
```

## `c05ab9a`, run 2

The machine waited 93.5 core-seconds for its host.

```
== rack-loss: exit 0 after 24 s
rack-loss rack loss
ephemeralsDeleted 60,000
lastGoneAfterTimeoutMs 2,457.6
goneBeforeTimeout 0
bystanderWriteP99Ms 169.0
bystanderWriteMaxMs 329.7
bystanderReadP99Ms 126.5
liveSessionsExpired 0
wrong answers: 0
cores: rack-loss store 3.8, rack-loss server 6.5
== fleet: exit 0 after 61 s
fleet 25,000/s 50,000/s
offeredPerSecond 25,000 50,000
writesPerSecond 25,080 49,551
readsPerSecond 52,055 100,354
eventsPerSecond 20,753 38,090
writeP99Ms 76.3 142.3
readP99Ms 50.9 98.3
writeToEventP99Ms 76.8 149.5
staleReads 0 0
sessionsExpired 0 0
generatorCores 3.72 4.72
generatorLagP99Ms 7.8 30.7
withinTarget false false
wrong answers: 0
cores: 25,000/s store 4.9, 25,000/s server 8.5, 50,000/s store 5.5, 50,000/s server 10.1
== herd: exit 0 after 21 s
herd herd
lastEventMedianMs 74.2
lastEventWorstMs 136.2
lastRelistMedianMs 127.0
lastRelistWorstMs 203.8
bystanderWriteP99Ms 54.5
bystanderWriteMaxMs 108.0
bystanderReadP99Ms 38.9
watchersMoved 0
eventsOutOfOrder 0
sessionsExpired 0
wrong answers: 0
```

## `5b918c4`, run 2

The machine waited 131.6 core-seconds for its host.

```
== rack-loss: exit 0 after 23 s
rack-loss rack loss
ephemeralsDeleted 60,000
lastGoneAfterTimeoutMs 3,588.1
goneBeforeTimeout 0
bystanderWriteP99Ms 309.2
bystanderWriteMaxMs 528.4
bystanderReadP99Ms 286.7
liveSessionsExpired 0
wrong answers: 0
cores: rack-loss store 4.4, rack-loss server 10.8
== fleet: exit 0 after 62 s
fleet 25,000/s 50,000/s
offeredPerSecond 25,000 50,000
writesPerSecond 25,014 49,818
readsPerSecond 52,665 100,025
eventsPerSecond 21,339 37,040
writeP99Ms 156.7 485.4
readP99Ms 111.1 372.7
writeToEventP99Ms 161.8 456.7
staleReads 0 0
sessionsExpired 0 0
generatorCores 3.71 5.29
generatorLagP99Ms 33.3 317.4
withinTarget false false
wrong answers: 0
cores: 25,000/s store 6.1, 25,000/s server 8.9, 50,000/s store 5.4, 50,000/s server 11.0
== herd: exit 0 after 20 s
herd herd
lastEventMedianMs 80.9
lastEventWorstMs 123.4
lastRelistMedianMs 144.4
lastRelistWorstMs 235.5
bystanderWriteP99Ms 46.6
bystanderWriteMaxMs 122.4
bystanderReadP99Ms 26.4
watchersMoved 0
eventsOutOfOrder 0
sessionsExpired 0
wrong answers: 0
```

## `c05ab9a`, run 3

The machine waited 180.9 core-seconds for its host.

```
== rack-loss: exit 0 after 23 s
rack-loss rack loss
ephemeralsDeleted 60,000
lastGoneAfterTimeoutMs 3,801.1
goneBeforeTimeout 0
bystanderWriteP99Ms 553.0
bystanderWriteMaxMs 688.1
bystanderReadP99Ms 512.0
liveSessionsExpired 0
wrong answers: 0
cores: rack-loss store 5.4, rack-loss server 9.9
== fleet: exit 0 after 64 s
fleet 25,000/s 50,000/s
offeredPerSecond 25,000 50,000
writesPerSecond 25,268 47,677
readsPerSecond 52,660 92,838
eventsPerSecond 20,950 31,793
writeP99Ms 251.9 failed
readP99Ms 183.3 1,368.1
writeToEventP99Ms 261.1 1,384.4
staleReads 0 0
sessionsExpired 0 0
generatorCores 4.21 5.98
generatorLagP99Ms 43.5 589.8
withinTarget false false
wrong answers: 0
cores: 25,000/s store 5.1, 25,000/s server 9.1, 50,000/s store 5.8, 50,000/s server 11.9
== herd: exit 0 after 21 s
herd herd
lastEventMedianMs 93.2
lastEventWorstMs 143.4
lastRelistMedianMs 145.4
lastRelistWorstMs 282.6
bystanderWriteP99Ms 66.6
bystanderWriteMaxMs 146.4
bystanderReadP99Ms 45.1
watchersMoved 0
eventsOutOfOrder 0
sessionsExpired 0
wrong answers: 0
```

## `5b918c4`, run 3

The machine waited 232.3 core-seconds for its host.

```
== rack-loss: exit 0 after 25 s
rack-loss rack loss
ephemeralsDeleted 60,000
lastGoneAfterTimeoutMs 4,685.8
goneBeforeTimeout 0
bystanderWriteP99Ms 360.4
bystanderWriteMaxMs 573.4
bystanderReadP99Ms 325.6
liveSessionsExpired 0
wrong answers: 0
cores: rack-loss store 4.9, rack-loss server 14.3
== fleet: exit 0 after 65 s
fleet 25,000/s 50,000/s
offeredPerSecond 25,000 50,000
writesPerSecond 25,276 47,248
readsPerSecond 52,616 94,165
eventsPerSecond 21,080 32,239
writeP99Ms 292.9 failed
readP99Ms 184.3 1,826.8
writeToEventP99Ms 278.5 2,129.9
staleReads 0 0
sessionsExpired 0 0
generatorCores 4.18 5.58
generatorLagP99Ms 76.3 806.9
withinTarget false false
wrong answers: 0
cores: 25,000/s store 5.4, 25,000/s server 9.8, 50,000/s store 6.7, 50,000/s server 11.4
== herd: exit 0 after 20 s
herd herd
lastEventMedianMs 91.1
lastEventWorstMs 147.5
lastRelistMedianMs 173.1
lastRelistWorstMs 342.0
bystanderWriteP99Ms 61.2
bystanderWriteMaxMs 94.7
bystanderReadP99Ms 38.7
watchersMoved 0
eventsOutOfOrder 0
sessionsExpired 0
wrong answers: 0
```
