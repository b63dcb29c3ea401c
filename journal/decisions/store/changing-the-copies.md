# The number of copies can change

2027-01-08 · current

## Problem

A store had three copies or five from its birth. To survive the loss of two machines, its user had to go by backup and restore, with the service stopped.

## Choice

The number was already a field of [the layout](layout.md), and the plan is a function of the layout. So `signalbox copies` has the leader change that field, and the ordinary moves do the rest. Nothing new has to be recovered:
the next leader finds the same plan, and the other number turns it back. The command stops asking once the field has changed, so two operators cannot undo each other for ever.

That left the voters. The options were decided by argument.

| Option | What decided it |
|---|---|
| One at a time, as a store of one node grows | Four voters in three zones have two in one, and [its loss stops the store](../../bugs/store/bug-a-zone-lost-while-a-vote-moves.md). A planted defect now shows that. |
| Joint consensus between any two sets | A new form of the layout and of every answer to a poll, for a case that never arises. |
| **Two voters come or go together,** and meanwhile a quorum is a majority of the three and of the five | It is joint consensus too, in the form of a shared vote. After two or four other seats a pair shares a vote, and after three it does this. It needs format 0.4. |

## What had assumed that the number was fixed

Each was found by reading.

- `remove` counted the copies that there were. Between the command and the first move it would have let one of five nodes go, and **the plan for too few nodes has one copy**. It now counts those that are wanted.
- A plan went round a dead node only if it gave that one something new. So `copies 3` kept the dead among its three, which is just when somebody would run it.
- `status` would have promised two failures from the switch on. Until most new replicas have a checkpoint, a write can be on only two of the old three.
- A node refused to start if its `store.copies` was not the store's. After a change, every crash would have lost a node for good. A member now only warns.

## What was measured

Five store nodes, a server and `bench fleet` shared six cores of a busy machine, with 4,000 writes a second and 200,000 znodes, or 113 MB a copy. So the times are only rough. A separate client wrote in a loop.

| Change | Took | That client's longest wait |
|---|---|---|
| To five, twice | 14 and 13 s | 0.14 and 0.05 s |
| To three, twice | 11 and 12 s | 0.25 and 0.17 s |

No answer was wrong, and no session expired. It has not been tried at the main job's size.
