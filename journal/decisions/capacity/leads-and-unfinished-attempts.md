# A lead of quotas, and a server's own zone

2027-01-09 · current

**Sets under a soft quota did not starve.** Thirty sessions on three servers set 20 shared nodes for 8 s, on three cores. The versions took turns, three runs each.

| | Sets a second | Longest, ms | Longest in the first 8 s after the start, ms | Bytes counted |
|---|---|---|---|---|
| 0.4 | 5,024, 6,061, 3,986 | 46, 37, 33 | 62, 84, 85 | Wrong each time |
| Now | 2,859, 1,990, 2,045 | 63, 132, 135 | 359, 403, 357 | Exact each time |

So [the exact count](../../bugs/capacity/bug-concurrent-writers-passed-a-hard-quota.md) costs about half the rate of such sets.

**A server that follows nodes outside its zone.** `Subscriber` keeps any two nodes that do well. In [the patch](returning-to-the-own-zone.patch) it gives up the newer for a sound one, so as to have just one in its zone. All of `ZoneTest` then passes, with the case that is expected to fail. It is left out, since it [keeps returning to a bad link](../../bugs/what-stays-open-in-0.6.md#going-back-to-the-own-zone).
