# Breaking the shared folds, late logins and the reserve of watches

2027-01-11 · current

**The problem.** Several fixes of watches had run mostly in virtual time. A model that had written none of them tried them on real processes of a3d1135a. The second run of the folds had the code of an hour later.

**No fix bred a bug.** One does only a part of its job: [another subtree's listener](../bugs/watches/bug-another-subtrees-listener-waits-behind-a-rack.md) still waits for up to 10 s at the rack itself.

## What held

Most runs had one store node and two servers of one core each, and shared four cores with each other. The scripts need the testers' [lab.py](combining-the-limits/lab.py).

| The fix | What was tried | The result |
|---|---|---|
| [Shared folds](../bugs/watches/bug-every-listener-folded-the-rack-for-itself.md) | Its script with 2,400 listeners and heaps of 5 GB, so that the packs have room, for 440 s. | No client reconnected or expired, and the listeners had 60,000 events each on average. The bystanders' slowest write took 2.4 s. |
| The same | [128 stock Java listeners](breaking-folds-late-logins-and-the-reserve/Folds.java) with up to six watches each: nested, their own, and set late. Half had a login. Some changes had a closed or a long ACL, and some multis were larger than a pack. Each listener reconnected after 150 to 360 s, and [a server was killed](breaking-folds-late-logins-and-the-reserve/folds.py). | Every connection had just the events after its zxid, in order: 14.6 million, of which 6.8 million were repeats. The heap showed that shared packs were in use. |
| The same, and [slow listeners](../bugs/watches/bug-a-slow-listeners-events-left-the-shared-feed.md) | The same with 320 listeners for 330 s. One in fourteen had a link of 10 kB/s for three minutes, and others' changes kept the shared feed busy. | The same, for 44 million events and 19 million repeats. |
| [Writes in a replay](../bugs/watches/bug-a-released-lock-waited-for-a-replay.md) | [Eight stock Java listeners](breaking-folds-late-logins-and-the-reserve/Replays.java) on slow links that broke 62 times. They pipelined creates, failing writes, multis and reads with watches. Two had lists of several pieces. | No event was lost, and every reply had its place among them. |
| [Late logins](../bugs/watches/bug-a-read-ahead-of-a-login-loses-an-event.md) | [36 cases with stock Go](breaking-folds-late-logins-and-the-reserve/logins.go): three kinds of change, long ACLs, a wrong login first, a watch set again, and a break before or after the login. Also the five cases of Node.js. | 34 had their event, and no further login brought a spare one. Two lost a set: the watch was set again, and the link broke before the login. That is a known issue. Node.js had all five. |
| [The reserve](../bugs/capacity/bug-one-address-took-all-the-room-for-watches.md) | [4,582 sessions of one address](breaking-folds-late-logins-and-the-reserve/reserve.py) filled a server's room. Others borrowed, and then closed, moved, reconnected or vanished. | Another address got 13 watches, and all fired after four reconnects. A third got 33 loans each time, so none leaked, and no reconnect shed one. |

The existing tests that these fixes changed are as strict as before. One waits for 42 s in place of 12, and a new test covers the time between.

## False alarms

- A reply seemed to have a zxid below its events'. It was the answer to a list, to which Java gives an ordinary xid.
- Loans seemed to leak at a move. They end after T and 20 s, and the script had waited for 16 s.

## Not tried

- By reading, one change with an ACL of over 512 bytes makes each listener fold the rest of that stretch for itself again. The runs had such ACLs, but no crowd that would show the cost.
- A withheld creation that is then opened, and writes in a replay under a limit or a drain.
- None of these scripts ran on the code before the fixes, so it is not known whether they would have shown those bugs.
