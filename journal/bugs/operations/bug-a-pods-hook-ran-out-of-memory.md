# A pod's hook ran out of memory, and the store stopped

2027-01-10 · current

**How it showed.** A model, testing the chart, had one store pod down and deleted another. The hook held it, and after 264 and 307 s died of `OutOfDirectMemoryError`. The kubelet then stopped the pod, and so the store.
In a slow shrink from six pods to three, all three hooks died in mid-move, and 37 of 97 partitions had no running copy.

**Cause.** Each look at the store makes a runtime. Each of its two loops took 256 kB from Netty, which no collector frees, and a thread that used TLS took up to 768 kB more. The hook has 128 MB. And the kubelet stops a pod however its hook ends.

**Fix.** A loop's buffers are freed when it ends. The chart's shell runs the hook again until it exits with 0.
A hook that can never start would then hold a pod for a week. So after 15 quick failures the shell asks the node's own `/may-stop`, in five seconds of every 80 that belong to the pod's number. It also lets the pod go if no other founder answers, which ends an uninstall.

**Not chosen.** One runtime for a command's life would have hidden the leak from these callers and kept it for the next. A runtime for each look also reads a renewed certificate.
Netty's `cleanup()` is final, so the buffer is freed by a listener of the loop's termination.

**Left.** A pod whose hook cannot run at all stops without removing its node, and pods whose numbers differ by eight share their seconds.

**Tests.** `ClosedRuntimeTest` makes 150 runtimes with TLS in 32 MB. `PollingTest` polls a real cluster ten thousand times in each of the two ways that commands do. `ChartTest.aHookThatCrashesIsRunAgain` runs the chart's shell.
