# Types in place of nulls, held by the compiler

2027-01-05 · current

## Problem

A review of `c05ab9a` found that the write path gave meanings to nulls and to odd values. A routing key was null for
"anywhere" and empty for "with the colocated nodes". A null peer was this server, and a null frame closed a connection.
The numbers -1 and -2 were two kinds of missing liveness hint. No signature said which references may be null, so only
a comment, where there was one, stood between a reader and a `NullPointerException` that stops a node.

## Options

Only the chosen one was built.

| Option | For and against |
|---|---|
| `Optional` for everything that may be absent | It needs no tool. But it allocates on paths that run for every request, and nothing stops the next null. |
| Annotations that nothing checks | They go stale, as the comments did. |
| **JSpecify's annotations, checked by NullAway inside Error Prone, and a type wherever a null stood for a state** | It costs nothing at run time, and a mistake fails the build. It makes the build slower. |

## Choice

Every package of the product is `@NullMarked`. Error Prone also checks the test tools, but not the tests. Any warning fails the build.

At `ba4aa22` NullAway had 273 complaints. Most became a `@Nullable` or, where a step assumes that something is there,
a `requireNonNull`. Two are suppressed, for options that picocli must fill. These became types:

| Before | Now |
|---|---|
| A routing key that is null, empty or a path | `Route`: anywhere, colocated, or of one node |
| A null `Peer` for this server | Both are a `BatchExecutor`. |
| A liveness hint of -1 or -2 | `LivenessHint.Absent`. The two numbers remain only in the frames between servers. |
| A `Change` with three null fields, for a place in a log | `LogPosition` |
| A null frame | `Unsent.Close` |

An absent `Node` still holds nulls, but asking for its identity or content now throws at once. Named numbers such as `ReadView.FRESH` and
`Consensus.NOBODY` stay, because they are primitives on busy paths and each is compared by its name.

Error Prone had 222 complaints. Eight of its checks, which made 149 of those, are off, and `pom.xml` says why. One is
`ReferenceEquality`: we read its 35 cases, and each means to compare identities.

The tools found three small faults, all in paths that had already failed or been given bad input:

- A server's answer to an operator's question could lack the part that was asked for, which threw in the console or in `inspect`. It now counts as no answer (`ServersTest`).
- A backup's node with no path was read as if it were sound, provided that its checksum was right. It now counts as damage (`BackupFormatTest`).
- A file error that has no message was reported as "cannot read FILE: null".

The checks raise a clean compilation of all modules from 14 to 98 seconds of processor time (measured twice on a busy machine, with only the JVM's first compiler).
So the launcher's own build skips them, as anybody may with `-Dlint.skip`.

To show that the types changed no behaviour, we compared the simulator's whole trace for seeds 1 to 6, before and after the commit for
the store (`444eeb2`) and the one for the server (`b6c6403`). All twelve pairs are equal. A planted `return null` and a planted unused result each failed the build.

## Wrong guesses

- We expected the tools to find faults in the request path. They found none there. The gain is in what a signature now tells its reader.
- We made a record's accessor throw when its part was absent. Gson calls every accessor to write a record, so no server could answer any question. The tests caught it before it was committed.
- Two packages were missed, and nothing said so, since NullAway passes over a package that is not marked. They hid six more complaints. `ArchitectureTest` now requires the mark, though it cannot see the importer.
- NullAway trusts code that has no annotations, such as ZooKeeper's records, whose strings a client may send as null. `Call` still has to deal with those by hand, and the fuzzer is what checks it.
