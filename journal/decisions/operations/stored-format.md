# Pinning the stored bytes, and marking a store with their version

2027-01-05 · current, except that [upgrading](upgrading.md) moved the mark and made an upgrade in place possible

## Problem

A review of `c05ab9a` found that the layer took the first letter of a watch's keys, and a byte of several
values, from the position of a constant in an enum. Reordering the enum would have changed stored data, and no
test would have failed, because every test reads what the same code wrote. The keyspace also had no version.
This round changed it (feeds, notices and receipts all moved), so a new server on a FoundationDB tree of the
first round would have misread it without a word. A large renaming was about to follow.

## Options

These were weighed on paper. Only the chosen ones were built.

- **Golden bytes from a whole simulated run.** That covers whatever the layer really writes, but ids and
  versionstamps follow the run's timing, so nearly any change would rewrite the file and hide a real difference.
- **Golden bytes from each table's writer, with fixed inputs.** The file changes only when the format does. A new
  writer can be forgotten, so every key-making method of `Keyspace` is also found by reflection and pinned.
- **Check the version before the server listens.** It is the simplest, but a server must be able to start
  while its store is down.
- **Check it on the two ways in.** A server writes nothing of its own before its first tick, and nothing for a
  client before a handshake.

## Choice

`StoredBytesTest` compares each table's rows with `stored-bytes.txt`, which has no class or method names in it
and so survives a renaming. Kinds of watch, types of event and permissions have explicit codes, with the values
that their positions used to give.

`StoredFormat` keeps the version in one key, outside the range that a load clears. A server checks it before
its first tick and beside the fresh version of each handshake, which costs two more lookups and no more trips.
Import, restore and backup check it too. The first round's format has no mark, so a store that has ticks or
an import's gate but no mark is taken to be in format 1. A process that meets another format stops, and says to
back up with the old version and restore with the new. There is no upgrade in place.

## Wrong guesses

- Checking in the first tick alone looked enough. But clients are accepted at once, so a handshake could have
  written a session into a foreign store in the milliseconds before the check ended.
- The mark does not stop a server of the first round from starting on a new store, since that server knows nothing of it.
