# What the third round's fixes cost

2027-01-05 · current

Version 0.2 (`8548b163`) and the fixed code took turns on a machine with 32 cores that ran nothing else, each with its own benchmark. Nothing was tuned, and no run is left out.

    bin/measure signalbox --limit 150 'rack-loss --timeout-ms 8000 --keep' \
      'fleet --threads 3 --nodes 1000000 --seconds 10 --warmup-seconds 8 --keep --rate 25000,50000' \
      'storm --seconds 6 --warmup-seconds 6 --keep' 'hot-keys --seconds 4 --warmup-seconds 3 --keep'

No run gave a wrong answer or lost a live session, and `fleet` held both of its rates. Costs in availability and in formats are in each bug's entry.

## With most of the fixes

Each cell has three runs, in their order. In the first run of 0.2 the machine waited 109 core-seconds for its host, and in the others 4 to 13.

| | `8548b163` | `ea1599ca` |
|---|---|---|
| `fleet` at 25,000/s: write p99, ms | 24, 20, 12 | 18, 15, 16 |
| `fleet` at 50,000/s: write p99, ms | 181, 43, 28 | 88, 42, 43 |
| `fleet` at 50,000/s: read p99, ms | 141, 32, 18 | 67, 33, 32 |
| `fleet` at 50,000/s: the servers' cores | 11.0, 11.2, 11.3 | 11.7, 11.7, 11.6 |
| `storm`: thousands of sequential creates a second | 76, 81, 81 | 78, 80, 81 |
| `hot-keys`: thousands of sets a second | 400, 436, 429 | 403, 424, 432 |
| `rack-loss`: seconds from the timeout to the last delete | 3.4, 3.2, 2.8 | 3.8, 3.2, 3.0 |
| `rack-loss`: bystanders' write p99, ms | 338, 281, 213 | 210, 235, 174 |

The servers need about 4% more processor time for the main job. Every other median is within 0.2's range, or just better.

## With the remainders mended

The same, on another such machine, with a last step of `fleet` that offers 100,000 writes a second. That is more than either version takes. No run waited over 48 core-seconds for its host.

| | `8548b163` | `6b9c7486` |
|---|---|---|
| `fleet` at 25,000/s: write p99, ms | 19, 16, 12 | 18, 22, 16 |
| `fleet` at 50,000/s: write p99, ms | 81, 42, 31 | 48, 106, 41 |
| `fleet` at 50,000/s: read p99, ms | 64, 32, 23 | 36, 78, 30 |
| `fleet` at 50,000/s: the servers' cores | 11.0, 11.0, 11.3 | 11.8, 11.7, 11.7 |
| `fleet`, overloaded: thousands of writes a second | 85, 89, 79 | 80, 77, 79 |
| `storm`: thousands of sequential creates a second | 80, 78, 73 | 78, 77, 76 |
| `hot-keys`: thousands of sets a second | 433, 450, 388 | 423, 435, 442 |
| `rack-loss`: seconds from the timeout to the last delete | 3.7, 3.1, 3.2 | 3.6, 3.5, 3.7 |
| `rack-loss`: bystanders' write p99, ms | 170, 206, 206 | 285, 285, 257 |

The servers need about 6% more processor time for the main job, and its peak is about 7% lower. Bystanders of a lost rack wait about a third longer.

## With the testers' finds mended

2027-01-06, the same again. In the first two runs of 0.2 the machine waited 298 and 51 core-seconds for its host, so only its third is like the others, which waited 3 to 6.

| | `8548b163` | `6f7d8750` |
|---|---|---|
| `fleet` at 25,000/s: write p99, ms | 35, 25, 13 | 18, 16, 18 |
| `fleet` at 50,000/s: write p99, ms | 204, 193, 23 | 49, 50, 53 |
| `fleet` at 50,000/s: read p99, ms | 152, 139, 16 | 35, 39, 40 |
| `fleet` at 50,000/s: the servers' cores | 10.6, 11.1, 11.2 | 11.9, 12.0, 11.7 |
| `fleet`, overloaded: thousands of writes a second | 73, 72, 94 | 76, 79, 83 |
| `storm`: thousands of sequential creates a second | 79, 72, 80 | 80, 78, 79 |
| `hot-keys`: thousands of sets a second | 443, 414, 424 | 437, 429, 420 |
| `rack-loss`: seconds from the timeout to the last delete | 3.7, 3.0, 2.8 | 3.0, 3.6, 3.7 |
| `rack-loss`: bystanders' write p99, ms | 258, 189, 214 | 315, 285, 254 |

The servers need about 7% more processor time for the main job. Beside that third run, its peak is 15% lower and its p99 at 50,000 a second twice as long.

## The final code

The same again. The first run of the final code waited 66 core-seconds for its host, and the others 2 to 14.

| | `8548b163` | `35364445` |
|---|---|---|
| `fleet` at 25,000/s: write p99, ms | 14, 15, 14 | 22, 15, 15 |
| `fleet` at 50,000/s: write p99, ms | 37, 52, 24 | 201, 42, 43 |
| `fleet` at 50,000/s: read p99, ms | 30, 38, 17 | 145, 31, 33 |
| `fleet` at 50,000/s: the servers' cores | 11.3, 11.1, 11.3 | 11.8, 12.3, 12.1 |
| `fleet`, overloaded: thousands of writes a second | 96, 81, 92 | 65, 78, 76 |
| `storm`: thousands of sequential creates a second | 79, 77, 80 | 73, 75, 80 |
| `hot-keys`: thousands of sets a second | 435, 430, 444 | 383, 413, 426 |
| `rack-loss`: seconds from the timeout to the last delete | 3.6, 3.7, 2.9 | 2.9, 3.5, 2.8 |
| `rack-loss`: bystanders' write p99, ms | 197, 232, 256 | 183, 223, 208 |

By the medians, the servers need 7% more processor time for the main job, and **its peak is 18% lower**. `storm` and `hot-keys` are 5% slower.
