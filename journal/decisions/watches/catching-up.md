# Catching up a page at a time

2027-01-04 · current, with [shorter ways for many watches](many-watches.md)

## Problem

After a reconnect, a session read its log and its watches' histories whole, at one read version. A version lasts 5 s. A
longer read failed and began again, for ever, while the client's pings were answered. A recursive watch on a busy
subtree can get there. So could the list of a session's subscriptions, of which there may be a million. And each piece
of the client's watch list read the log once more. We found this by reading the code.

## Options

Only the last was built.

| option | fault |
|---|---|
| Give up, and compare each node with the client's zxid, as ZooKeeper does. | It loses events. |
| Read in pages, and send when all is read. | It finishes, but holds everything in memory. |
| **Merge the pages, and send events as they come.** | Delivery must know how far *every* source has been read. |

## Choice

`CatchUp` (`1f18175`) merges the pages. Entries do not change, so any version will do for any page. Each source has a
position, which is a zxid and an ordinal, since a page may end inside a multi. Nothing is given out past the least
position, and the source that stands there is read next. That happens only when the client has taken the last page, and
not while an event waits for its watch list. All sources end at the version from which the session's new
[feed](feeds.md) has its events, so a busy writer cannot draw them out. Requests wait until then, and pings do not. A
listed watch to which the session already subscribed needs no second read, and that is the usual case.

`CatchUpTest` has 12,040 events of 2 kB and a slow store. The old code had not answered after a minute. The simulator
reads eight rows to a page, so that it crosses pages all the time.

One limit remains: changes that are made *during* a catch-up wait in memory, and at a million the server hangs up.

## Wrong guesses

The old code assumed that whatever a session has missed can be read within one version. The new code also had [a
bug](../../bugs/bugs.md) that only reading found, in which a reply could overtake the missed events after their first page.
