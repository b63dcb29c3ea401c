# A stalled proxy gives a Curator lock two holders

2027-01-09 · current

**Found by** a model, testing the stock clients. 0.4 has it too. It is **open**, and has had no attempt and no test.

**How it showed.** A busy waiter's proxy held only the replies for 2T/3, and then refused connections for as long. The waiter's new session took an `InterProcessMutex` with its old node, and 4 s later the next waiter took it too. That was in both of two runs, at T = 15 s. It did not happen when both directions were held.

**Cause, by reading.** Java gives a session up 4T/3 after its last answer, when the server has missed it for only 2T/3. [A place counts as abandoned](bug-a-waiter-took-a-lock-with-its-old-node.md) only after nearly T of silence.

**A fix to try.** Lower `Deadlines.patience` to under 2T/3. A live client pings within T/3.
