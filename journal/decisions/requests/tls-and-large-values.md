# What TLS and large values still cost

2027-01-10 · current

## Problem

[The survey](../testing/the-survey.md) had a few clients with TLS at 0.34 to 0.73 of ZooKeeper's rate, and large values at 0.37 to 0.86.

## What was built

1. A link that a node has dialled goes past Netty once its TLS handshake has ended, and not only after it has heard a frame.
2. A shard ends a message of answers once that has 96 kB.
3. A long frame that is only lent to a link goes straight into its loop's send buffer.
4. A frame is decoded where it lies in its connection's backlog.
