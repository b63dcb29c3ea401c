# Catching up a page at a time

**The problem.** After a reconnect, a session read its log and its watches' histories whole, at one version. A
version lasts 5 s. A longer read failed and began again, for ever, while the client's pings were answered. A
recursive watch on a busy subtree can get there. So could the list of a session's follows, of which there may be a
million. And each piece of the watch list read the log once more.

| option | fault |
|---|---|
| Give up, and apply ZooKeeper's rule. | It loses events. |
| Read in pages, and send when all is read. | It finishes, but is held whole. |
| **Merge the pages, and send as they come.** | Delivery must know how far *every* source has been read. |

Only the last was built (1f18175, `CatchUp`). Entries do not change, so any version will do for any page. Each
source has a place, which is a zxid and an ordinal, since a page may end inside a multi. Nothing is given out past
the least place, and the source that is there is read next: only when the client has taken the last page, and not
while an event waits for its watch list. All sources end at the version at which the session began to follow through
its new feed, so a busy writer cannot draw them out. Requests wait until then, and pings do not.

A listed watch that the session already followed needs no second read, which is the usual case.

`CatchUpTest` has 12,040 events of 2 kB and a slow store. The old code had not answered after a minute. The
simulator reads eight rows a page, so that it crosses pages all the time.

**What is left.** Changes that are made *during* a catch-up wait in memory. At a million the server hangs up.
