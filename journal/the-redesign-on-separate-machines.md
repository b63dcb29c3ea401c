# The redesign on separate machines

2027-01-08 · current

## The questions

One machine of 32 cores is full at about 110,000 writes a second, with the generator on it and no network between the processes. So it cannot tell:

1. Do 96 cores of servers and store hold 150,000 writes a second at a p99 of 25 ms? If not, is it we or the network, by a bare exchange of the same messages?
2. Does a real loss of power lose an acknowledged write, and how long do a lost leader, server and zone cost?
3. What stops four times the cores from giving four times the peak?

The first two need three store nodes of 8 cores, 72 cores of servers, and twenty small machines for the load.
The third needs the real size, since the first run showed the leader's main thread nine tenths full with only eighteen servers: 256 cores, and a load machine for every 3,000 of 500,000 sessions.

## The machines, and the bare exchange

They are virtual machines on shared AMD EPYC hosts. At any time the host steals a core or more from some of them, and that one sets the p99. Their traffic goes through tunnels, which under load take 1.5 of a server's four cores, at a higher priority than ours.
No interface counted a dropped packet in any run. No load machine had over 3,000 sessions.

[A small relay](the-redesign-on-separate-machines.py) runs on the same machines, **during the load**. It times a round trip from a client to a server, and a *bare write*: eight messages of 256 bytes by a write's route, with two syncs. It does no work and waits for no batch.

## First runs

These are of `1c26fa91` or just before, in plain text, with one stage of 10 or 12 s for each figure. Every answer was right, and no session expired.

| 96 cores: 3 store nodes of 8, 18 servers of 4 | 20,000 | 60,000 | 100,000 | 150,000 | 200,000 |
|---|---|---|---|---|---|
| Write p50 / p99, ms | 15 / 51 | 20 / 57 | 30 / 94 | 60 / 373 | 183,000 acknowledged |
| Bare write | 10 / 36 | 14 / 36 | 17 / 67 | 26 / 100 | 42 / 102 |
| Bare round trip | 1.6 / 13 | 2.7 / 13 | 4.1 / 34 | 7.3 / 47 | 11 / 47 |

**This network does not allow 25 ms at any rate.** At 150,000 our processes took only 27 of the 96 cores. A server's threads waited longer for a core than they ran, although a third of its cores were idle.
In one run with one, two or three loops in each server, a read of the store took 10, 14 and 16 ms. A write sends 3.6 kB from its server, so bytes now count for more there than our CPU does.

| 256 cores, **500,000 sessions and 30 million nodes** | 100,000 | 200,000 | 300,000 | 400,000 |
|---|---|---|---|---|
| Write p50 / p99, ms | 42 / 116 | 62 / 324 | 213 / 8,159 | 230,000 acknowledged |
| Bare write | 29 / 74 | 26 / 101 | 28 / 77 | 38 / 114 |
| The leader's main thread, in cores | 0.50 | 0.72 | 0.90 | 0.88 |

That was three voters of 4 cores with no data and two front loops, twelve nodes of 6, and 43 servers of 4 with two loops. The nodes were loaded in 31 s, the sessions opened in 7, and 6 million watches set in 5.

**The limit was the one resolver,** which a profile gave two thirds of that thread, nearly all in cache misses. It also grew dearer with a backlog, which is why 400,000 offered gave less than 300,000.
The other suspects were far off: a data node's main thread was half full at every rate, and heartbeats and the scan for expiry took a sixteenth of a server's CPU.
With no fault, the leader once handed over for slow links, and the next two lost the lead at once. That cost 2 s.
