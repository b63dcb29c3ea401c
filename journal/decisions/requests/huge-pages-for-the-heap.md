# Huge pages for the heap

2027-01-08 · current

## Problem

G1 on huge pages [saved a fifth](../../experiments/turns-threads-and-collectors.md) of a server's CPU, but paused it for 17 to 90 ms. We expected that sessions whose state is only numbers would make those pauses short, and so let us leave ZGC.

## Options

| Option | Result |
|---|---|
| G1, once [connections were flat](a-flat-connection.md) | One server with 15,000 sessions, at 33,000 writes a second on a crowded machine, paused for 12 to 34 ms every 2 s. It scanned about 30,000 cards where it had scanned 140,000. A store node paused for 12 to 39 ms every 12 s, even with its data off the heap. Any node's pause delays everybody, so that is still the p99. |
| Generational Shenandoah on huge pages, for nodes and generator | One run of the full job at 85,000: the servers took 128 to 132 µs for a write, and the p99 was 92 to 494 ms. ZGC on huge pages had 111 to 121 µs and 26 to 39 ms. |
| Have operators set `shmem_enabled` to `advise` | The launcher has long used that where it is set. It is not the kernel's default, so few would gain. |
| **Ask with `MADV_COLLAPSE`** | Since Linux 6.1 a process may ask for its own memory to be moved to huge pages, unless the machine is set to `deny`. It needs no privilege, and changes no setting. All 2 GB of each heap were moved. |

## What it gains

`0a983bbc` took turns with itself less that one call, on 32 cores of an AMD EPYC. The generator asked for huge pages on both sides. The host crowded the first pair.

    bin/measure signalbox --rates 44324,90000,115000,135000 --fleet '--seconds 8'

| µs for a write | Without | With |
|---|---|---|
| Servers, at 44,324 | (193), 192, 185 | (184), 184, 177 |
| Servers, at 90,000 | (154), 132, 131 | (140), 127, 122 |
| Store, at 44,324 | (104), 119, 109 | (109), 109, 106 |
| Store, at 90,000 | (79), 65, 63 | (76), 63, 61 |
| Writes carried of 135,000 offered, thousands | (75), 96, 105 | (108), 101, 108 |

## Choice

ZGC stays, and each node asks once, as it starts (`HugePages`). It is about 5% for the servers, and less than the noise for the store. A heap that grows later has small pages for the rest.

## Wrong guesses

One crowded run gave 93 µs for this, after 102 for G1, and we took it to have won back all of G1's fifth. Three other changes had landed between the two runs. We have not timed G1 again on a quiet machine, so we do not know how much it would still save.
