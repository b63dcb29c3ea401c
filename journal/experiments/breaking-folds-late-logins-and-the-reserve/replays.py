#!/usr/bin/env python3
"""Runs Replays.java against two servers. It needs the testers' lab.py."""
from lab import *


def run():
    cluster = Cluster(CORES, [CORES[:1], CORES[1:2]], stores=1, heap="700m", memory="1g", options=os.environ.get("OPTIONS", "").split())
    source = os.path.dirname(os.path.abspath(sys.argv[0])) + "/Replays.java"
    it = Program([java(), "-Xmx700m", "-cp", jars("chaos"), source, cluster.connect, setting("LISTENERS", 8), setting("SECONDS_", 70)], CORES).tell().tell(seconds=200)
    [print(l[:400]) for l in it.lines if l.startswith(("WRONG", "SUM"))]
    cluster.complaints()
    return it.rows("WRONG")


main(run)
