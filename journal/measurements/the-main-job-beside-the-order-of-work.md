# The main job before and after the order of work

2027-01-10 · current

Did [the order of a loop's work](../decisions/capacity/the-order-of-a-loops-work.md), with the other fixes up to 4841d366, slow the main job? We ran `bin/measure signalbox --rates 76000,110000` on that commit and on a43fccbb in turn, on a virtual machine of 32 cores that ran nothing else.

| Run | Stolen cores | Write p99 at 76,000, ms | Servers' µs a write | Stolen cores | Acknowledged of 110,000 | Write p99, ms | Servers' µs a write |
|---|---|---|---|---|---|---|---|
| 0.6 | 0.2 | 30 | 146 | 0.4 | 110,053 | 791 | 131 |
| New | 2.5 | 248 | 158 | 2.7 | 101,458 | 2,949 | 136 |
| 0.6 | 1.0 | 39 | 131 | 3.7 | 110,461 | 959 | 120 |
| New | 4.7 | 72 | 144 | 3.0 | 108,628 | 1,458 | 128 |
| 0.6 | 4.0 | 115 | 151 | 2.0 | 108,617 | 1,147 | 134 |
| New | 0.5 | 56 | 148 | 0.7 | 108,871 | 256 | 130 |

No stage had a quiet host, and the latencies follow the stolen cores. The two runs with the least stolen had the same CPU for a write. Over all runs the new code took about 4% more, and its median p99 was higher at both rates.
So this shows no large cost, and does not rule out a small one. `CostTest`'s bounds are unchanged.
