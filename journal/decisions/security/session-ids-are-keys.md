# The id of an imported session is its key

2027-01-08 · current

## Problem

ZooKeeper derives a session's password from its id. After a migration every session has such a password, and so has every session under `session.exportable`.
`cons` was on by default, and listed the ids to whoever reached the clients' port. That is enough to close a session, and so to free a lock that an ACL protects. A review of the guides' limits found it.
The console's list of a path's watchers gave the same ids to a viewer without a login.

## Options

| Option | Verdict |
|---|---|
| Give an imported session a random password when it first connects. | It could then not go back to ZooKeeper, and applications may have saved the old one. |
| Leave `cons` on, without those ids. | Parsers need the field, and after a migration no line would have it. |
| **Turn `cons` off, as ZooKeeper has it. Hide only those ids in the console.** | Chosen. |
| Hide every id in the console. | An id opens no session that was made here, and is the way from a watcher to its page. |

The console still shows the owner of an ephemeral node that the viewer may read, since any client gets that in the Stat. It asks whether the stored secret accepts
ZooKeeper's password, and not whether it is that password, because a session keeps its last one for a while after `session.exportable` is turned off.
The cost is one read of the store for each watcher listed, at most 200.

The benchmark's `words` now asks `stat`, whose answer also has a line for each connection.

## Aliases, for the words that are turned on

Tools need `cons`, `dump`, `wchc` and `wchp` most just after a migration, when every id is a key. Leaving the id out breaks parsers, and zero for all would merge the sessions in a map.
So such a session has an alias: 48 bits of a hash with a key that only that process knows. An ended session has one too, since ZooKeeper's ids are consecutive.
A path is left out if a stranger could not have found it and its Stat has such an id, since one `exists` would undo the alias.

That takes a read of the store for each session and path, on the console's loop. With 15,000 sessions and 180,000 watches under load, `cons` took 0.8 s, `wchs` 0.4, `wchc` 1.2, `wchp` 1.6 and `dump` 1.4, once each.

**Tests.** `MonitoringTest.noListLeadsToAnIdFromWhichThePasswordFollows`, `InspectorTest.aStrangerIsNotToldAnIdFromWhichThePasswordFollows`, `ConfigurationTest.noWordThatListsSessionsIsOnByDefault`.
