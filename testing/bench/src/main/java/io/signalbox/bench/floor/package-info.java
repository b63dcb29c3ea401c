/**
 * The floor: a service that gives the main job right answers from memory, and does nothing else.
 * What it costs and how long it takes are the machine's share of a result. It is no ZooKeeper: it
 * has no disk, copies, ACLs or timeouts, and a session ends with its connection.
 *
 * <p>One process cannot commonly hold the job's sockets. So servers hold them, and pass each frame
 * to the process that has the tree, behind the number of its connection. See
 * journal/decisions/testing/a-quiet-host-and-a-floor.md.
 */
package io.signalbox.bench.floor;
