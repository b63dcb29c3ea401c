# The journal

This journal records why Signalbox is built as it is. Each entry takes one decision, and tells the problem, the options
with their numbers, the choice, and what we guessed wrong. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the system as it
is now; an entry describes it as it was on the entry's date. The line under its title says whether it is still current.

To find an entry, use one of these pages:

- [Twenty entries to read first](read-first.md) is the place to start.
- [The goals of 0.6](measurements/the-goals-of-0.6.md) sets each goal of the latest release beside what was measured.
- [The index](index.md) lists every entry by its folder, with its date and status.
- [The history](history.md) tells the story of the project, and goes through the entries round by round, with remarks on them.

| Folder | What it holds |
|---|---|
| `decisions/AREA` | Why a part is built as it is: the problem, the options and the choice. |
| `bugs/AREA` | How a bug showed, its cause, its fix and its test. |
| `measurements` | What a version or a change achieved, and where its time went. The runs' output and the plots are here too. |
| `experiments` | Attempts to break the system, and prototypes that were built to answer a question. |

The index says what each area covers. A patch or a script lies beside the entry that cites it. A patch is kept as it was made,
so it may apply only to a commit of its entry's date. [CONTRIBUTING.md](../CONTRIBUTING.md#adding-to-the-journal) says how to add an entry.

Four pages are the background to all the others:

- [The goals](decisions/architecture/goals.md) of the first two rounds, and which numbers we were given. Any other figure is one that we measured.
- [The prior art](decisions/architecture/prior-art.md): who has put ZooKeeper's protocol over a transactional store, and what we learned from them.
- [The starting design](decisions/architecture/starting-design.md), and where it proved wrong.
- [The words](words.md) that entries use.

The first round's entries were written as the work was done, and put into their present form a day later. Whatever they
say happened "after the round" was added then.
