# Listing with a cursor

2027-01-10 · current

## The problem

`getChildren` answers with all the names, and a stock client hangs up at a reply of 1 MB, which is some 50,000 of them. So a larger directory can be
neither listed nor emptied. ZooKeeper's users have long asked for pages (ZOOKEEPER-2260). LinkedIn's fork has them as opcode 71, and so has the only client.

We read its source (`linkedin/zookeeper`, branch-3.6 at 9d2459333), and found a format that does not fit our keys:

- A request is a path, a limit, `minCzxid`, an offset and a watch. A reply has the names, the parent's Stat, and the next `minCzxid` and offset. Both are -1 after the last page.
- Pages are in the order of creation. Its server sorts all the children for each page.
- Its client hands the two numbers back unread, with one exception. If the offset is not zero, it sends one less, and expects the last name again. So only the 64 bits of `minCzxid` are ours to fill.
- Its iterator stops at an empty page.

Our children are keyed by name, and a name has up to 8 kB.

## The options

| Option | A page costs | Why not |
|---|---|---|
| An index by czxid | The same at any size | A further key for every create and delete, of clients that never ask for a page. Old trees would have to be indexed. |
| Sort for each page, as LinkedIn does | All the children, with their Stats | That is 3.5 µs a child here, so over half a minute for each page of ten million. |
| The cursor counts names | All the names before it | And a delete behind the cursor makes the next page skip a child. To list and delete is the main use. |
| The cursor is the name's first bytes | The same at any size | Seven bytes do not tell `item-0000012345` from its neighbours. |
| A cursor in the store | A commit | A read would need room in a full store, and cursors would need collecting. |
| **The cursor is a hash of the last path, and the server remembers the path** | The same at any size | Another server does not know it. |

None of the first five was built. We chose the last, with two ways round its fault. A server that does not know a cursor looks for the child with that hash.
And a request may end with the name itself, which is our addition: any server can go on from that, with no memory. Tools should use it.

So pages come in the order of names. That has two consequences.

- A real `minCzxid` asks for the children created since then. To filter by it would give empty pages, which end the iterator early, so it is refused. Our cursors are negative, and cannot be mistaken for one.
- LinkedIn's server sets the watch only at the last page, which is enough because a new child always comes last. Here it may come behind the cursor, so every page sets the watch. Its client expects one after every page anyway.

A page is first read as up to 2,000 names, of which even the longest fit a read's memory. Their mean length then says how many more will fill 1 MB. That needed no new kind of scan.

## The numbers

One store node and one server on six cores, with a machine's load of 70 to 100 from other work. These are medians in milliseconds, of two runs, and the second is after the two fixes below.

| | 2,000 children | 10,000,000 children |
|---|---|---|
| A page of 10 | 0.18, 0.23 | 0.18, 0.12 |
| A page of 1,000 | 0.62, 0.52 | 0.65, 0.52 |
| A page of 1 MB (the small directory has 50,000) | 27, 34 | 32, 35 |
| All of it, in pages of 1 MB | | 6,400, 7,500 |
| A cursor that the server does not know (50,000) | 23, 23 | **4,071**, 0.12 |

A plain `getChildren` of 1,000 took 0.17 and 0.32 ms, and of 50,000 15 ms. It copies names from rows to the reply, where a page makes strings of them. That is the gap that is left.

LinkedIn's own client, built from that commit, listed the ten million with `getAllChildrenPaginated`. Its iterator went through 10,000 children by sevens, across a reconnect, and its watch fired. We know of no package of it, so no test keeps that.

## Wrong guesses

- We thought that a read's limit on memory would refuse the search for a lost cursor in a huge directory. That limit follows the heap, so a large server searched ten million names for 4 s, on the loop that does all large reads. The search now stops at 500,000 children, by the parent's Stat.
- We took a page for one trip to the store. Every read of many nodes first waited for its loop's shared trip, which brought it nothing. They now go straight to their own. `TripsTest` counts that.
