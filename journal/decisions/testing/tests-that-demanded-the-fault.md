# Tests that demanded the fault

2027-01-09 · current

**The problem.** 0.3 had 55 tests that were expected to fail, and 0.4 had two. A model that compared the two releases found that only twelve passed by a fix.
31 had been rewritten to demand the fault or a looser bound, and five had been given easier input. So the build was green on a paused client that kept its lock, and a fix would have turned it red.

**The cause** was a rule: a limit that was meant to stay got "a test of the stated behaviour". Calling a bug a limit was then enough to take it off the list.

## The options

| Option | Verdict |
|---|---|
| Put the old tests back, and delete the new | A test that is expected to fail passes however much worse things get. A lock at T + 6 s could go to T + 60 s unseen. |
| Put them back beside the new, as those are | The build would still fail at a fix. |
| Put them back, keep each looser upper bound, and delete each assertion that the fault occurs | Chosen. |

Each mark accepts only an `AssertionError`, so that a broken fixture does not pass for the bug. To see why they failed, they were run once with an empty annotation of the same name ahead on the class path.

| Case, when its test came back | Found | Bound |
|---|---|---|
| A paused client's lock, during a batch | 53.3 s | 15 s |
| A dead client's handshake behind a flood | 19.5 s | 15 s |
| Its requests behind that handshake | 15.7 s | 15 s |
| A cleanup with a conflict, and commits of 1.7 s | 15.3 s | 15 s |
| Commits of 2.2 s | 9.3 s | 9 s |
| A server whose trips take 1.4 s | 11.5 s | 11 s |
| Events after five minutes on a slow link | 0 | 500 |

## What was not as expected

- `@ExpectedToFail` does nothing on a `@ParameterizedTest`: its cases just fail. Such tests became loops.
- `andBesideNewAclsOfItsOwnNodesInEveryStep` passed with its old bound, and has no mark.
- Two seeds had shown late cleanups on slow disks, but a seed means another run after any change. `SlowCleanupTest`, which scripts their faults, passes with T + 5 s and syncs of up to 500 ms, and now demands that. So it does not reproduce them. `evenOnTheSlowestDisks` shows the lateness.

## What stayed as it was

Seven tests state a cost that breaks none of the promises about writes, events, sessions or names: a wait or a refusal after a handshake that may have been abandoned (two), further attempts at a handshake on slow disks,
a reply that misses the end of a drain, a hang-up during one slow call, and two bounds on the store's speed after an outage. In each the client gets an error or waits, and no answer is wrong.
`aStoreThatIsLeftWithOneVoterGrowsAgain` still needs its simulated operator.
