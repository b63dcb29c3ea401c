# A store far past full refused some deletes

2027-01-10 · current

**Found by** a model, reading which promises and tests 0.6 had weakened.

**How it showed.** At 1.3 times its mark, a store answered `SYSTEMERROR` to the delete of a watched znode with a path of about 200 bytes or more and little data. Between 1.2 and 1.3 it took them, and grew by up to half. `OverfullStoreTest` had been changed to accept both.

**Cause.** Since 0.6 a znode's subscribers lie in its group. So its delete frees no copy of the path, and [the event adds one](bug-a-crowd-of-sessions-outgrows-a-full-store.md#deletes-of-watched-nodes).

**Fix.** The room is paid when the znode is made, and no delete is a last resort any more.

- A znode that is not ephemeral and has a path of over 48 bytes gets a *deposit*: a row of as many zeros. An ACL of over 128 bytes adds 200, for the group that it gets if it was lent. A delete clears that row with the others.
- The row is the item `j`, which 0.3 left behind. So 0.6 passes over it and clears it too, and there is no new format. A plain read stops before it.
- Past the second mark, a delete that somebody hears of is always made in the frugal form. The stricter test found that the ordinary form passed for very short paths, since a node is rated at 200 bytes, and then left 80 more than it freed.

These are the bytes that a store gained for each delete of an empty znode with its own watcher, past the third mark, in the model of the store:

| Parent's name | 8 | 20 | 40 | 60 | 100 | 200 | 8,000 |
|---|---|---|---|---|---|---|---|
| Before | -21 | -9 | 10 | 30 | 70 | refused | refused, and 7,927 below that mark |
| Now | -21 | -9 | 10 | -39 | -39 | -40 | -83 |

The worst case is a path of 48 bytes, which gains under 4% of what the znode and its watch took. A store that holds nothing else goes from 1.3 to under 1.36 times its mark, where a wiped node can still copy.

On real processes, three nodes were restarted with so little memory that they stood at about 1.33 times their mark. kazoo then deleted 2,000 watched znodes with paths of 8 kB.
Before, none was deleted. Now all were, all 2,000 events came, and the data fell from 124 to 122 MB.

| Other option | Verdict, by argument |
|---|---|
| List the subscribers of long paths apart. | A new layout, and a second one for every reader. |
| Pay when a watch is set. | A subscription outlasts its znode, so the next znode there would have no deposit. 0.6 would not clear it. |
| Pad the entry in the parent's list. | Every listing would read it. |
| Name the path by a hash in the event. | Recursive watchers need the path. |
| A deposit for every path. | One more mutation in each create, to save at most 4%. |

## Room for sessions

Finite memory must refuse new sessions at last. Growth stops at the mark, and events that outweigh what they free stop at 1.2 times that. Deletes now leave the next tenth to sessions, their locks and their first watches.
A session with two ephemerals of 450 bytes [takes 2.1 kB](bug-a-crowd-of-sessions-outgrows-a-full-store.md), so 60,000 new ones take 126 MB, which is a tenth of a mark of 1.26 GB, or of a `store.memory` of 2.4 GB.
The guide gives 3 million znodes on six nodes 3.6 GB each. There a node holds half of the sessions, so the tenth has room for a second fleet three times over. With 24 GB on three nodes it holds 730,000.

**Cost.** Such a znode takes its path twice, as an ephemeral always has, and its create or `setACL` has one more mutation. So a backup of 0.6 with long paths needs more room when it is restored.
Znodes that 0.6 made have no deposit until their ACL is set, nor have those of [a multi that had no room for any](bug-deposits-made-a-multi-too-large.md). Their deletes are taken all the same, and can still grow a store.

**Tests.** `OverfullStoreTest.everyDeleteIsTakenAndLeavesLessThanItFrees` has the allowance of 0.5 again, with groups counted as the store does. `soDoThoseThatHaveAWatcherEach` demands every delete and every event, and allows 4.6% where it allowed 25%.
