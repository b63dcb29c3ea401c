# The redesign on separate machines

2027-01-08 · current

## The questions

One machine of 32 cores is full at about 110,000 writes a second, with the generator on it and no network between the processes. So it cannot tell:

1. Do 96 cores of servers and store hold 150,000 writes a second at a p99 of 25 ms? If not, is it we or the network, by a bare exchange of the same messages?
2. Does a real loss of power lose an acknowledged write, and how long do a lost leader, server and zone cost?
3. What stops four times the cores from giving four times the peak?

The first two need three store nodes of 8 cores, 72 cores of servers, and twenty small machines for the load.
The third needs the real size, since the first run showed the leader's main thread nine tenths full with only eighteen servers: 256 cores, and a load machine for every 3,000 of 500,000 sessions.
