# What no disk can tell

2027-01-10 · current

Three open bugs have one form. Two histories leave a node with the same disk, memory and peers. In one it must serve, and in the other it must not. A program does the same in both, so a fix needs a witness from outside, or gives up the first.
We looked for such fixes under three rules: no new setting, no change in how a new cluster is first started, and no delay in plain use. **There is none for any of the three.**

## A lone node serves from an empty disk

| It must serve | It must not |
|---|---|
| A machine has been installed, and its node starts for the first time. | The node has served, and the machine was then installed anew, or rebooted without its volume. |

The directory, the settings and the command are the same, and there is no peer. To wait for a flag or a command is to change every first start.

| Witness | Why not |
|---|---|
| The crash mark, which names the directory | It is gone after the reboot or the new pod, in which a disk is usually lost. Where it stays, a directory that was deleted by mistake is the same as one that was deleted to begin anew, or for a restore. That is a first start, too. |
| A file in the user's home | The same, and a container has none that lasts. |
| A server that has stayed up | It [already refuses the empty store](../../bugs/recovery/bug-servers-never-serve-the-restored-store.md). But it may have been restarted as well. |
| A client | One that has seen a higher zxid is hung up on already. A new client has seen nothing, and any client can make a zxid up. |

For a disk that forgets its last sync in a loss of power, `DamagedDiskTest.butThatDiskIsTheVeryOneThatACrashLeavesJustBeforeTheSync` shows that the bytes are the same.

## A voter is restored with its memory

A and B have synced a write, and C has not. B is down for good, and A goes back to before that write, with its memory. The other history has no such write, and A was only paused. A and C hold the same bits in both.
They must serve in the second, since only one node of three has failed. So they serve in the first, in which both copies of the write are gone. No protocol gets it back: at best it would stop.

**We tried to distrust every crash mark,** by having `CrashMark.heirsNumber` return `UNNUMBERED`. `CrashMarkTest.norIfTheOtherWitnessStaysDown` then passes, and ten other cases of that class fail: a plain crash beside one absent node stops the store again, which is what [the mark](a-crash-is-a-pause.md) ended.
Nor would it help a process that is running when its snapshot is taken, since that never starts.

A hypervisor's generation id is a true witness. By our knowledge Linux uses it to seed its random numbers and sends an event, and only new kernels with a suitable hypervisor give a program a counter to read. A running node would have to read that before each acknowledgement.
It would cover only such machines, and we could not snapshot one to test it. So it is not built.

## Snapshots under most voters

A snapshot at a state S is the disk that a loss of power at S leaves. The next sequential name is then the same in both histories. Either it repeats, or every loss of power skips enough names for the whole time since S, and [70 outages of a minute use up a third of them](../recovery/every-cold-start-may-be-a-rollback.md#a-second-attempt-at-the-names).
Likewise a lock from after S is either given again, or new locks wait for the longest timeout after every loss of power. Both would delay or harm plain use. Zxids can jump at no cost, and do. A server or a command that outlives the rollback is a witness, and is heard.

On FoundationDB one idea was left: to count a session's writes in the spare bits of a read's zxid. It would tell a client that its lock has gone, though not save any name. But a client's last zxid may be a write's, which has no bit to spare. [Each write would then need a row of its own](../../bugs/recovery/bug-a-set-back-store-needed-an-option.md), which the main job cannot pay.
