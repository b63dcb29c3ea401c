# Alerts, a dashboard and a reference that cannot go stale

2027-01-05 · current

## Problem

An alert on a metric that has been renamed never goes off, and nothing says so. We had no alerts, no dashboard and no list of
metrics, and were renaming metrics that very day. Most counters had no description, and several did not exist until they
first rose, so Prometheus would have missed the first failed login.

## Options

| To check the rules | For and against |
|---|---|
| `promtool test rules` | It is quick, and can test how long a rule waits. But its series are made up, so it passes after a rename. |
| Look for each name in a scrape | It finds a rename, but not a wrong label or a division whose sides never match. |
| **A real Prometheus on a real cluster** | It finds all of those. It is the only one that we built, and took 33 s on a busy machine. |

## Choice

Every rule is a quantity, a comparison and a threshold. The test cuts off the last two and demands that the quantity has a
value, as it does of every panel. It then breaks things, and sees six of the alerts become pending. It does not wait out
their delays. The same cluster's scrape, and the settings, make `docs/reference.md`, and the test fails if that page differs.

A server registers all its counters at its start, with their meanings, from one list. A second test holds that list to the
names in the sources.

Grafana itself could not be installed, so the dashboard's queries have been run and its layout has not been seen.

## Wrong guesses

Writing the reference showed that every store node exported four of the servers' counters, always zero.
