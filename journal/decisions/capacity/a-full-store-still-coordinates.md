# A full store keeps a reserve, and refuses first the subtree that grew

2027-01-08 · current

## Problem

Two clients filled the store in 14 s, and another application's mutex then failed 3,280 times. `setquota` and `setAcl` on the offender's subtree were refused too, and nothing said which subtree it was.

## Finding the subtree

| option | fault |
|---|---|
| Walk the tree once it is full. | It takes a while with millions of nodes, and finds what is large, which is mostly the oldest and most important tenant. |
| Counters in the store for each directory. | Every create and delete would pay for them, always. |
| **Each server samples its commits, once for every 8 kB by which nodes grow or shrink.** | Chosen. A commit pays a subtraction and a comparison. |

A sum that fades in seconds shows a flood, but a slow leak drowns in the error of sampling a busy queue. One that fades in hours shows the leak, but names last hour's bulk load for a flood. So `Growth` keeps three, and goes by the quickest in which the tree has grown by four standard errors.
Servers exchange their suspects only once the store is full, and the notes outlast them.

## The reserve

The store already had a second mark, a fifth above the first, past which it refuses what is *deferrable*. So no store had to change: a server marks what `Reserve` admits as deferrable.

| option | fault |
|---|---|
| Admit everything outside the subtree, up to the second mark. | The offender goes next door. A full disk has no second mark. |
| One budget for all small writes. | Whoever floods it stops the locks again. |
| A budget for ephemerals too. | They are made on one server and expire on another, so it would leak. |
| **A number of ephemerals for each session, read from the store, and a purse on each server for each other kind.** | Chosen. |

A fast flood can pass the second mark before the store's leader hears of the first. So locks and remedies are taken there too, but only 256 a second on each server, since their events stay for a while.

## What we missed

All of this passed in virtual time, and Curator's mutex still failed in a real full store, at its `getData`. A session could have only a dozen watches there, and each turn at a contended lock leaves a spent one, whose subscription stays for a timeout or more.
A dispatcher that also watches some services could not have waited even once. Now the dozen is on top of what the session had, and watches that have fired do not count.

## How it holds

Four kazoo clients with 16 creates of 900 kB outstanding filled a store of 512 MB within seconds, and kept on for 40 s. Eight others took 10,814 locks meanwhile, and none failed. Of their as many small sets, 11 were refused, all in the first ten seconds.
We put that down to the quarter second before a server's own probe finds the store full, in which it knew no suspects. It now goes by its own from the first refusal. Sampling had 0.25% of the servers' CPU in a small form of the main job.

## Left open

- A client with thousands of sessions can take the store to its second mark with ephemerals, and use up those 256. `limit set --sessions` or a ban ends that. They also went past it, [which has since been bounded](../../bugs/capacity/bug-ephemerals-outgrew-a-full-store.md).
- If sets of the same size fill the store with old versions, no subtree has grown. Every ordinary write is then refused, as before.
