# Kafka and SolrCloud run every night, from their own jars

2027-01-05 · current

## Problem

The comparison with a real ZooKeeper checks one request at a time, and the recipes check what we thought of. Kafka's controller and Solr's overseer are the
largest users of ZooKeeper's multis, versions, queues and elections, and neither had been run against Signalbox by any test.

## Options

These were weighed, not measured.

- **Their own test harnesses**, as dependencies of our system tests. They start an embedded ZooKeeper, and would bring their versions of Netty, Jetty and the ZooKeeper client onto our classpath.
- **Their distributions.** Those need a download that is not a package.
- **Their jars from Maven, in processes of their own.** Each gets the ZooKeeper client that it ships with: 3.8.4 for Kafka 3.9.1, and 3.9.4 for Solr 9.10.1.

## Choice

The last, in `bin/nightly`. The two took 97 s and 85 s on a busy machine, and each needs three JVMs or more beside a cluster of six, which is too much for `bin/test`.

Each test first kills and restarts all six of Signalbox's nodes in turn, and requires that the application did not notice: the same controller or overseer, and no session lost. Then it kills the
application's own leader together with one of Signalbox's servers. A new leader must take over and create a topic or a collection, and the old one must come back and catch up. In the end
Kafka must deliver every message that it acknowledged to a producer that never stopped, and every one of Solr's replicas must have every document.

Both passed again on the second store, at `ba4aa22` and at `fad058e`, with no change.

## Wrong guesses

None: both passed at the first run.
