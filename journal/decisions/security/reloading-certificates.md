# Reloading certificates without risking a node

2027-01-05 · current

## Problem

A node read its certificates only as it started, so each renewal was a rolling restart, and nothing warned of an expiry.
Tools such as cert-manager replace the files every few weeks, on all machines at about the same time. So a bad file
that nodes took up by themselves could stop a whole cluster at its next reconnect.

## Options

We built only the last.

| To notice new files | For and against |
|---|---|
| A signal or a command | Somebody must remember it, and cert-manager sends none. |
| The file system's events | They are easily missed when a Kubernetes secret swaps a link above the files. |
| **Compare the three files' contents once a second** | It reads a few kB, on a thread that serves nobody. |

## Choice

New files count once they have looked the same twice, since three files cannot be replaced at one instant. They are
checked as at a start, and further: the certificate must be valid already, and a node's must be signed by an authority in
its own `ca.crt`. Files that fail stay unused, with a line in the log and a metric that has an alert. The metric of
expiry is that of the certificate in use, not of the one on disk.

Open connections are left alone, so a renewal disturbs no session. The price is that taking an authority out of `ca.crt`
does not end the connections that it has already let in. That takes a restart.

## Wrong guesses

None so far.
