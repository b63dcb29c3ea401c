# How `local` knows that a node is alive

`local up` leaves detached processes, and a later `local kill` must find them and nothing else. A
process id alone fails twice. The number may have gone to a stranger, whom we would kill. And in a
container without an init nobody reaps a dead node, so its zombie answers `kill -0` for ever.

Recording the start time beside the id stops the first, but Java derives that time from the wall
clock, and our tests are meant to move clocks. Reading the command line stops both, but it goes
blank while a dying process still holds its ports and its disk's lock.

So each node holds byte-range locks on its own pid file (`PidFile`). The kernel drops them with the
process's other files, before it becomes a zombie. One byte keeps a second copy out, one says that
the id in the file is this process's, and one says that the node is listening. The last matters
because a port that answers proves nothing: it may be somebody else's, which is the very error that
`up` has to report.
