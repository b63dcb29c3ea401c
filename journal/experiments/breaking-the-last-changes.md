# Breaking the last changes of 0.6

2027-01-10 · current

A model that wrote none of it read the day's diffs and ran [these programs](breaking-the-last-changes/) against real processes. They shared four to six cores, at a load of 45 to 110, so the times mean little.

## A torn frame, found by reading

With TLS, `LinkOutput.sendRun` gives Netty the records that the kernel refused. If Netty sends them inside that call, the receiver hears `onWritable`. If it then sent a frame, `runStart` moved, and the rest of the old run was taken from the wrong place in the loop's buffer.
`SendingLinkTest.aFrameThatIsSentWhenRoomReturnsSparesTheRestOfTheRun` got a frame with wrong bytes. The start is now read once.

No release had this code, and we know of no likely way to it in the product. The store's receivers do not send in `onWritable`, and a client's link needs thousands of empty replies in one turn.

## The hang-up that tells Go from Node.js

`doubtful.py` loses a stock client's first call, sets 3,277 to 8,000 watches, and cuts the client off three times with a call ahead of its list. Half of the trials in the first four rows were Go's.

| Cluster | Trials | Result |
|---|---|---|
| Servers of 0.6 on a store of 0.5, unconfirmed | 44 | All were right. Each was hung up on once, or up to three times if we cut the connection that followed. |
| The same, with a third of the connections sent to a server of 0.5 | 32 | No event was lost and no call hung. 13 of the 16 of Go got repeats, as 0.5 gives them, and each of those had met that server. |
| FoundationDB | 18 | All were right. Our time limit ended two more, which were right when run again. |
| A planned move to or from FoundationDB, just after the hang-up | 7 | Six were right, and none was hung up on again because of the move. One of Node.js had not ended after 150 s. Its seed passed the second time. |
| Node.js on FoundationDB, with up to 70 failed connections after the hang-up | 24 | All were right, but two waited for over 45 s. |

**Node.js queues a list for each connection that a proxy accepts and closes.** If they arrive ahead of its call, each list of 128 kB takes about 0.75 s: 28 took 21 to 23 s, under 0.5 too (four trials each). We did not find out why. It probably explains the trial that did not end, of which we kept no trace.

The new key does not wait for the confirmation, and need not: 0.5 passes over a mark that begins with a zero. By the code, it goes with the session's log, and only a session with the short handshake and a doubtful first call can be hung up on.

**Go can draw the same order twice** (`WatchListTest.evenIfItDrawsTheSameOrderTwice`, expected to fail). `orders.go` walks a map like the client's, under Go 1.19. Of 200,000 pairs, 814 were the same with 130 watches, 94 with 1,300, 22 with 3,400 and 14 with 8,000. No trial on servers of 0.6 alone met it.

## Large values

`large.py` ran nine sessions over TLS, with pipelined values of up to 1 MB, slow readers and 104 cuts. It checked every byte of 29,196 reads (6.9 GB) beside 9,389 writes, and all were right.
Meanwhile we killed one store node twice, all three twice, and a server once. Two of those starts found a sector of noise in a finished segment of the log, and said so. A single node took 33 to 35 s to be ready again.

## Not tried

The hang-up on a full store or across an ordinary restore, large values without TLS or on FoundationDB, and torn writes. The changes to the dealt cores and to the pace of herds were only read.
