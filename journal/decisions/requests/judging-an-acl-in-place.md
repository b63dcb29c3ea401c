# An ACL is judged in its stored bytes

2027-01-08 · current

## Problem

The main job's nodes are open to all, so no profile of it shows what an ACL costs. A fleet that logs in by SASL or by a certificate has an ACL on
every node. By reading, each check of such a node made two maps, decoded the whole list into Jute's records, and walked the connection's
ids: a list, and five objects for each id, all cold. An entry of the scheme `ip` was split into strings and joined into a big integer, and so was the client's address.

## Options

1. Remember each connection's last verdict. That stores a reference into a long-lived object, and fails a client that uses two ACLs in turn. Not built.
2. Keep decoded ACLs in a cache for each loop. It needs a bound, and a hash of the bytes costs as much as to judge them. Not built.
3. **Compare the bytes.** A connection's ids are packed into one array, in the form in which an ACL holds them (`Names`). A check walks the stored list, and compares a hash
   and then the bytes, in constant time. An address is two longs. Only an ACL of over 256 bytes is still remembered for the rest of a transaction, and counted as effort.

## Numbers

One thread checked an ACL of two entries, of which the second applies, for one of 15,000 connections at random. That includes a copy of the ACL and a new `Caller`, as a request has them.
These are the thread's CPU time and bytes for a check, in the best of eight rounds, with ZGC on a crowded machine. We did not measure a whole server.

| Scheme | Before | Option 3 |
|---|---|---|
| `digest` | 1,092 ns, 1,216 B | 440 ns, 200 B |
| `sasl` | 790 ns, 984 B | 286 ns, 80 B |
| `ip` | 3,422 ns, 5,883 B | 934 ns, 335 B |

Both versions gave the same verdicts on 600,000 random pairs of an entry and a connection, of which 40,558 were allowed, 1,678 of them by address. They also agreed on which entries are valid.

## Choice

Option 3. With three checks for a write and its two reads, the old way alone allocated most of the 4 kB that we allow a write, or four times that with addresses.
An `ip` entry is still parsed at each check. To spare that, it would have to be stored parsed, which changes the format.
