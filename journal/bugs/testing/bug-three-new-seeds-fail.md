# Three new seeds fail

2027-01-06 · replaced by [Seeds without marks](../../decisions/testing/seeds-without-marks.md)

The simulator found these among 1,750 new seeds of the final code, too late for a fix. All are **open**, and each is expected to fail in `SeedsTest`. Any change of timing may make one pass without mending it.

- **20824001245 and 20824001493** break *prompt-cleanup*, by 0.1 and 0.2 s. They have syncs of 490 and 417 ms. Neither has been traced.
- **20824001134** breaks *recovery*. A store grew from one node, and its founder was replaced amid other faults, which left one voter and a learner. Three more nodes then waited for good to be admitted, since that voter's `store.nodes` does not name them. `status` says so, and the store serves. The simulator's operator does not act on that, and we have not tried whether doing so ends the wait.
