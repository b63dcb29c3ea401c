#!/usr/bin/env python3
"""Runs Folds.java against two servers, and kills one after KILL seconds. It needs the testers' lab.py."""
from lab import *


def run():
    cluster, seconds = Cluster(CORES, [CORES[:1], CORES[1:2]], stores=1, heap="1g", memory="1g"), setting("SECONDS_", 360)
    source = os.path.dirname(os.path.abspath(sys.argv[0])) + "/Folds.java"
    it = Program([java(), "-Xmx3g", "-cp", jars("chaos"), source, cluster.connect, setting("LISTENERS", 128), seconds, setting("SEED", 1)], CORES).tell()
    time.sleep(setting("KILL", 300))
    if os.environ.get("PROBE"):
        sh(os.environ["PROBE"].format(pid=cluster.processes["server-1"].pid))
    cluster.kill("server-1")
    it.tell(seconds=seconds)
    [print(l[:400]) for l in it.lines if l.startswith(("WRONG", "SUM"))]
    cluster.complaints()
    return it.rows("WRONG")


main(run)
