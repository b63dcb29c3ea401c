# Files as people type them, and settings that do nothing

2027-01-08 · current

## Problem

`store.dir=/var/lib/signalbox # fast disk` put the comment in the path. Quotes were kept, and of a key given twice the last won. A byte order mark, a Latin-1 comment and `C:\users` gave obscure errors or a stack trace, and `FALSE` was refused.
`store.copies=5` on a store of three copies was ignored, so its operator believed that any two nodes might fail.

## Reading

| Option | Verdict |
|---|---|
| Strip comments and quotes. | Our first plan, and dangerous. A node that has run on such a line has its data in the misread directory. The upgrade would start it on an empty one, and a lone node would found a new store there. |
| Strip them only from numbers and flags, which 0.3 refused. | Safe, but then a comment is right on one line and wrong on the next. |
| TOML or YAML. | It breaks every file. |
| **Keep `Properties`, one logical line at a time, and refuse what it would misread.** | Chosen. Whatever is accepted means what it meant in 0.3. |

Bytes are decoded by one call that puts U+FFFD for what is not UTF-8. That is harmless in a comment, and refused elsewhere. No message quotes a line, since it may hold a digest.
The JAAS file is still read by Java's parser, as it is for ZooKeeper. A pass over its words first finds what that parser takes in silence: a user named twice, and a password in another encoding or in curly quotes.

Of 22 variants of the example file, one showed a fault: `config` printed in the locale's encoding. It now prints UTF-8. The cut-over file of an import takes its zxid behind a byte order mark, in quotes or in capitals, where it used to pass over it.
Java reads certificates with a byte order mark, Windows line ends or a comment, so those needed nothing.

## Settings that cannot take effect

We went through all the settings, and [the guide](../../../docs/operate/configure.md) has the table. Three rules keep the refusals from doing harm.

- A default that is written out is no mistake, unless it promises what is not so: `server.require-certificate=true` without TLS, or `store.copies=3` on a store of five.
- Nor is a setting of another role, or one that the example file has, or one that an explicit switch turns off, as `console.access=off` does `console.users`.
- Only what starts a node refuses, and `config`. A spare line must not stop the nightly backup.

A node compares its settings with its disk before it starts. One with an empty disk asks the others first, because it would otherwise be admitted, and refused only at its first restart. If nobody answers it starts, and that can still happen.
`config` reads no disk and asks no store, so it cannot know how one was founded.

## A name that does not resolve yet

A pod's name may appear some seconds after its process. The node now waits for two minutes. For ever would turn a misspelt name into a service that looks started.

**Tests.** `ConfigurationTest`, `SecretFilesTest`, `MistakesTest`.
