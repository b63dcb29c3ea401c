# A node takes its heap before it serves

Every measurement so far had passed `-Xms` and `-XX:+AlwaysPreTouch`. The first `fleet` on separate machines
with `bin/signalbox` as it came answered 2,000 to 60,000 writes a second of 60,000 offered, with seconds of
delay and lost leaderships. It recovered after some 45 s, when the heaps had reached their limits.

ZGC collects when the heap is about to fill, so a process grows to its limit however little it keeps: a
server with under 100 MB alive went to 7 GB. The thread that first touches a page pays for it, and on these
virtual machines that is several seconds a GB.

| | |
|---|---|
| Start small and grow | The above. |
| A store node starts with 7.7 of its 12.8 GB | Two dips to 60% of the rate, with p99 of 2 s, while it grew into the rest. |
| Take the whole limit | Touching 12 GB took up to 55 s, and three nodes started on one machine would take 120% of it. |
| **Take a part, and make that the soft limit** | No dips. |

So `store` takes 30% of the free memory, up to 12 GB, and `server` 10%, up to 2 GB. The collector keeps within
that if it can, and the old limit still stands behind it. A store whose data outgrow the part collects all the
time, and needs `-Xms` and `-Xmx`; giving either turns all this off.

With huge pages for shared memory the touching is several times faster, so the launcher asks for them where
the kernel has `shmem_enabled` set to `advise`. They made no difference to CPU that we could see.
