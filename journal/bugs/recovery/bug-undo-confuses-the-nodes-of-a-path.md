# An undo confused the nodes of one path, and had containers deleted

2027-01-09 · current

Models, testing the undo on real processes, found all of these in plain use.

| How it showed | Cause | Fix |
|---|---|---|
| No choice brought a node back once a lock recipe had made a container there, and that had ended. A lease that had ended came back, since its successor was deleted by mistake. | A path's last deletion decided. | The first decides, and a later one can only consume it. A restore's own create begins afresh, so what it brought back and has ended stays away. |
| `--overwrite` put data into such a container, and they went with the next release. | Only data and ACLs were compared. | So is the kind. A new change, `MadePersistent`, sets it back. To delete the node and create it anew would have taken its children's locks. |
| A container that had had no child was deleted with its data, after an undo and in a filled store. | Its counter was raised, and any counter above zero says that it has had one. | It keeps its zero, and the undo lists it. |
| The step that "changes nothing" raised a counter, and fired a watch. | It asked for a choice only if a client had deleted something. | In place it never runs without a choice or `--overwrite`. Raised counters are listed. |
| The reaper deleted restored containers before their children came, again and again. | An undo goes level by level, and a raised counter leaves a candidate. | A container that awaits children leaves none. To create it with a zero would have given out old names meanwhile. |
| A deleted job stayed away if a new job had had its name. | Any rightful deletion of the path consumed it. | Not that of a sequential node with other data, in a queue that was made anew. One with the same data may be the same job, submitted again. While the new job is there, the old one is only listed. |

The standby and the archive each had their own code to apply a change, and both would have had to learn the new one. Both now call `NodeChange.applyTo`.

**Cost.** 0.4 cannot read the new change, so before 0.5 is confirmed such a node is only listed.

**Since then** [such a container skips its old names, and a job whose name is taken gets another](bug-an-undo-left-out-a-job-whose-name-was-taken.md). We first looked for another sign of "has had a child". A pzxid above the czxid fails for a child that came and went in the container's own multi.

**Tests.** `UndoTest`, and `ArchiveAndUndoTest` for the last row.
