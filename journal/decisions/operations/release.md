# A tarball with its own Java, and no test code on a node

2027-01-05 · current

## Problem

An operator who tried the first round had nothing to install but a clone. Each machine needed a JDK 25, the launcher
checksummed the sources at every start, and a review found the benchmark, the simulator, the fakes and two checkers on
the classpath of every node. The commands `bench`, `simulate` and `chaos` had to keep their spellings.

## Options

| To ship | For and against |
|---|---|
| The jars alone | The smallest, and for any processor. But Java 25 is not in every distribution yet. |
| **The jars and a runtime cut by `jlink`** | 74 MB, made in 11 s with the build (both measured). It is for one kind of processor. |
| A native image | Not tried. It has no ZGC, on which the latencies rest. |
| A Debian package or an RPM | Not tried. Each serves some users, and can be made from the tarball. |

The runtime could hold only the modules that `jdeps` finds. But `jdeps` does not see what is loaded by name, such as
Kerberos's module, and such a gap would show only in production. So it has all of Java SE, and the few others by name.

| To keep test code off nodes | For and against |
|---|---|
| Leave the tools out of the tarball | An operator could not benchmark the cluster just installed. |
| A main class for each tool | Each would repeat the command's handling of help and of errors. |
| **A folder of jars that only those commands get** | The launcher names the tool's class, and the command adds it. |

## Choice

`bin/release` packs the very build that a clone runs, and the same launcher serves both: it looks for `lib/` beside
itself. So all system tests exercise what is shipped, and `ReleaseTest` checks only what differs. Maven's scope
`provided` sorts the jars, and `ArchitectureTest` keeps the command from using any of the tools' classes.

The container image has never been built, and systemd has never run the unit. The machine had neither a container
engine nor a running systemd, and the [guide](../../../docs/operate/install.md) says so.

## Wrong guesses

One class that only tests use [was still in a node's jars](../architecture/names-and-layout.md#wrong-guesses), and was moved later. For others,
the two things that were not run are where to look first.
