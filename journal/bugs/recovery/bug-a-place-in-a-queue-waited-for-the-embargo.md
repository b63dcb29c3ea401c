# A place in a queue waited for the embargo

2027-01-09 · current

**Found by** a model, whose checks of fencing tokens could no longer run.

**How it showed.** After a restore, a client made one sequential ephemeral to see its czxid. It sent no pings and waited for 30 s. [The embargo](bug-a-prompt-restore-gave-a-held-lock-away.md) held the create for 40.

**Cause.** The embargo took every ephemeral for a lock. A sequential one is only a place in a queue, and the next listing gives the lock.

| Option | Verdict |
|---|---|
| Keep a silent client's session while its call is held. | The client gives up by itself, and a dead one would get a lock. |
| Hold only for the longest timeout that the backup has seen in use. | A session with a longer one may have begun after the backup. |
| Answer every sequential create. | A client that has listed the queue can tell from its number that it is first. |
| **Answer it if the session has done nothing but create, and hold all that follows.** | Chosen. |

**Fix.** `Embargo` does that. A resumed session is held if it owns a sequential node. It needs the format of 0.5, since a server of 0.4 would let such a session list the queue.

**Cost.** During an embargo a resumption takes one more read, and others can see the places of those who wait.

**Tests.** `EmbargoTest`.
