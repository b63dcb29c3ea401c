#!/usr/bin/env python3
"""The lost rack under 5,000 recursive listeners that only ping, followed for minutes. It needs the testers' lab.py.
No live client may lose its session."""
from lab import *

T = setting("T", 18)


def run():
    cluster = Cluster(CORES[:1], [CORES[1:2], CORES[2:3]], stores=1, heap=setting("HEAP", "2g"))
    servers = " hosts=200 servers=" + cluster.connect
    load = Crowd(CORES[3:])
    load.tell("tree k n=1000" + servers)
    java = Witnesses(CORES[3:], cluster.connect, 100, T, 1000, "bystanders").tell()
    load.tell("open rack n=3000 t=10 ephemerals=20 dirs=1000" + servers)
    load.tell("open listeners n=%d t=%d listen=/e/rack" % (setting("LISTENERS", 5000), T) + servers)
    load.tell("die rack")
    say("the rack is lost", {name: it.pid for name, it in cluster.processes.items()})
    follow(setting("AFTER", 420), (load, "listeners"), java, step=10, more=lambda: cluster.dead() or list(cluster.rss().values()))
    say(java.summary(), "| listeners lost", len(load.lost("listeners")), "| events", load.sums("listeners")["events"])
    cluster.complaints(2)
    return java.states("Expired") or load.lost("listeners") or cluster.dead()


main(run)
