# Replaying on every core, while the log is checked

2027-01-10 · current

## Problem

At 105,000 writes a second a store whose nodes were all killed took 10 to 19 s to its first write, and one restarted node 17 to 34 s to serve. The goals are 5 and 8 s.
[A script](timing-a-return.py) measures both.

## Choice

The replay takes its sections from the scan of the log (`SectionScan`), and each shard has lanes that load and replay on threads of their own. No format changes.
