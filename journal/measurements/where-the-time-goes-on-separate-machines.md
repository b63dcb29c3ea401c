# Where the time goes on separate machines

2027-01-10 · current

## The question

What does the main job wait for at full size, when no two processes share a machine? An earlier run by another model got 150,000 writes a second from 15 servers with a p99 of 0.25 to 2.2 s beside idle cores, and 29 s after an overload. Some calls spent seconds in `read` while the store was idle.
One machine cannot answer this: it is full at 150,000, its network takes no time, and its four servers are all alike.

The smallest cluster that carries the job has three store nodes of eight cores, and a server and a load machine of four for each 10,000 writes a second, since a machine's tunnel passes about 18,000.

## The second question

In the first run the leader's thread `store-main` took 0.83 of a core, and a read of the store took a healthy server 20 ms over a network whose least round trip is 3 ms. Is that thread the queue, or the network?
The same cluster takes turns with `store.front-loops` at 1 and at 3, beside a bare exchange of small messages over the same routes.
