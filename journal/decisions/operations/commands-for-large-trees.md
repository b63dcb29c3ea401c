# Commands for large trees

2027-01-10 · current

## The problem

A model, doing an operator's jobs on 0.5, could not list, compare or delete a large subtree without writing a program. ZooKeeper's shell deleted 300,000 nodes in 77 s, and failed on a flat directory. A copy took a
backup of the whole cluster and a `restore --path --to`, 20 s in all, with the subtree in the command's memory. The target is five million nodes in a minute, flat or deep, with bounded memory.

## The design

**The commands go to the store, as `du` and `restore --path` do.** As a client they would need a super user's password and a server's address, and could not wait for an archiver. Each change is an `Edit`, which runs
the clients' own `Create`, `SetData` and `SetAcl` on a `TreeTransaction`, so quotas, events, the change stream and the backup's log are not written again.

**One ordered walk feeds everything.** `ItemScan` and `SubtreeWalk` give nodes in the order in which answers come. A diff of two unordered streams needs one of them in memory, and a removal needs children before their parent.
`Walk` keeps what is still to be given as one list, and asks the questions near its head, whatever their levels. A diff is then a merge. A backup and a dump are sorted on disk first, which also lets `load` find a repeated path or a missing parent before it writes.

**Batches run side by side, though a parent must precede its children.** In that order, the only nodes of a batch that a later batch can need are the ancestors of its last node. A copy commits those first, for sixteen batches at once.
A removal holds the same nodes back. The undo goes level by level instead, which costs a chain of 1,000 nodes 1,000 commits, and needs the whole subtree sorted by depth.

Paths not taken, none of them built or measured:

- **`RemoveRecursive` for each small subtree.** A flat directory gains nothing from it, it cannot spare an ephemeral, and it reads a level at a time within one version.
- **One range clear.** It would be instant, but has no events, no quota counts and nothing for the archive.
- **A saved cursor for a second run.** What is left of a subtree is the record of a removal. A second copy reads both sides again, which also finds what has changed.
- **The counter of a copied queue set when it is created,** as the undo does. Its children then add to it, so each copy of a copy would double it. It is raised after the children, and only if some names are missing. That gave names out twice, so [a copy now has its counter from the start](a-copy-has-its-counter-from-the-start.md).
- **A new kind of author in the change stream.** That would change a stored format, and `restore` would not select its deletions. A run signs as a client, with a random number for its session.
- **`get` that writes raw bytes unless it has a terminal.** A pipe into `less` or `head` still ends at one, and escaped output would be a silent corruption in `get > file`. It prints plain text exactly, and refuses anything else without `--raw` or `--json`.

## Measurements

These are single runs, with three store nodes, one server and the command on eight cores that others used too. The load is that of the whole machine, which has 32 cores, and the one sample of steal was 21%. Each node has 50 bytes of data.
The deep tree has ten children a node. The bystander is one session that sets and gets a node in turn, 5 ms apart. Its p99 without any command was 5.5 ms at a load of 85, and 13.7 ms at 186.

| 5,000,001 nodes, with a heap of 400 MB | Seconds | The command's CPU | The stores' CPU | Bystander's p99 | Load |
|---|---|---|---|---|---|
| `cp`, flat | 53 | 49 s | 87 s | 9.8 ms | 98 |
| `rm`, flat, of the copy | 46 | 46 s | 93 s | 13.9 ms | 85 |
| `rm`, flat, of the original | 69 | 45 s | 100 s | 15.9 ms | 79 |
| `cp`, deep | 101 | 66 s | 103 s | 16.1 ms | 137 |
| `rm`, deep | 91 | 61 s | 105 s | 23.8 ms | 183 |
| `load`, flat and deep | 71, 71 | 65 s, 68 s | 82 s, 71 s | 8.1 ms, 8.5 ms | 81, 72 |
| `ls`, flat | 7.7 | 5.9 s | 3.4 s | 5.8 ms | 84 |

So the minute was met for the flat tree in two runs of three, and **missed for the deep one**, which ran while the machine was most crowded. At a load of 72 to 77, a million deep nodes took 12 to 17 s to copy and 11 to 15 s to delete, start-up included.
No run was made on a quiet machine. With a million nodes, `find` and `dump` took 8 to 9 s, and `diff` 10 to 11 s, flat or deep.

A profile of `cp` has three fifths of its samples on the loop that decides and encodes the transactions, a quarter on the loop that reads, and a sixth on the main thread. A second writing loop is the next step. It was not built, since this machine could not have shown its gain.

What each change gained by itself:

- **Reads that overlap writes.** A copy first read sixteen batches and then wrote them. Now one is written for each that is read. Two alternate pairs of runs gave 16.6 and 13.8 s before, and 17.1 and 12.0 s after, so no gain is shown.
- **A young generation of 192 MB.** A million nodes had a resident size of 1.1 GB, nearly all of it garbage. With this and the heap above, five million have 350 to 560 MB.
- **Only the first compiler for `ls`, `get` and `set`,** which are nearly all start-up. With the serial collector as well, `get` went from 2.1 to 1.75 s, where `status` took 2.1 s. The nodes' class cache, with ZGC, made it 3.9 s.
- **The filter of persistent watches.** The undo asks for the subscribers of every watch that a change could fire, which is two more scans for each node. `ToolTransactions` reads the new registrations in each transaction instead. This was not timed apart.

Also tried on real processes: a recursive watcher got 1,000,001 events of a load. A copy of as many nodes went on through the kill of one store node in three, and `diff` then found it whole. A store that a load had filled let `rm` delete all its 558,749 nodes.
The verbs also worked on a cluster of 0.5.

**Long chains are slow by design,** and were not timed. The walk holds 4,096 nodes, and each level costs two trips, so it follows only a few chains of 1,000 levels at a time.

## Wrong guesses

- **A look at the backlogs every 32 batches** was to keep a copy from filling an archiver's backlog, which would refuse clients' writes. The test with a small limit copied all its 6,000 nodes between two looks. The next look now comes after as many bytes as the last one left room for.
