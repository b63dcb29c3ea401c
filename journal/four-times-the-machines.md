# Four times the machines

2027-01-10 · current

## The question

Does a server carry as much when it must wait for four times as many real machines? 0.5 gave at most [2.7 times the peak](the-redesign-on-separate-machines.md#scale-with-the-new-resolver) for four times the cores, but its smaller cluster was never saturated, and admission may have capped the larger.
Since then [admission](admission-over-a-slow-store.md), the leader's thread and the sends have been rebuilt, and shown on one machine. One machine cannot show this: the larger cluster has 156 cores, and no simulation knows the tails of its network.

The smallest test has three voters without data, all of four cores. First they get three data nodes and six servers, and then twelve and 24. Each server has 5,000 sessions, 250,000 znodes and a load machine. Both sizes are saturated, and the store's power is cut once under load.
