# A request limit that can be raised, without making ordinary writes pay

2027-01-05 · current

## Problem

Solr's configuration sets and Kafka's reassignments outgrow ZooKeeper's 1 MB, and their operators raise `jute.maxbuffer`. Signalbox's
limit was a constant, and other things had been sized from it. The one that mattered was hidden in `setData`. Data over 16 kB lie in chunks
of 90 kB, and sets of one node do not conflict, so a set cannot know how many chunks it replaces. It therefore cleared all that there could be: 12.

## Options

The numbers are counts of the clears in one `setData` of a 20 kB node, worked out from the code.

| option | clears | why, or why not |
|---|---|---|
| Clear as many as the server's own limit allows | 12 to 94 | It is wrong. Servers' limits differ during a rolling restart, and a limit can be lowered again. A reader would get the new data with the old tail on the end. |
| Clear as many as the highest limit allows | 94 | Everybody pays for a setting that few use. |
| Clear the range | 1 | A store may count a cleared range against every key of the node, which aborts writers who only checked its ACL. |
| Let the reader take as many chunks as the length says | 0 | A set that races with a longer one leaves chunks that nobody reads. |

## Choice

The last. A set clears only the chunks that it saw and no longer needs. What a race leaves behind is at most the size of one node, and goes
when the node is deleted. The limit itself is then only the longest frame that the port for clients takes. Everything behind that port
(frames between servers, backups, the import) is built for the highest limit, so nothing has to agree on it.

The highest limit is 8 MiB. A request is one transaction, the store's contract allows 9.9 MB, and the rest is for the chunks' keys and the events.
More would mean staging the data in several transactions, which we did not build.

`RaisedRequestLimitTest` imports nodes of 4 and 5 MiB from a real ZooKeeper's snapshot and log, writes one of 8 MiB less 100 bytes, and takes
all three through a backup into a cluster with the default limit.

## Wrong guesses

The first test of the race sent two sets at once, twenty times, and checked that the race had happened at least once. It never had. The test now holds the
shorter set at the store until the longer one has committed.
