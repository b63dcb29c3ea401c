"""A stranger's file fills some disks under a checked load. Nodes crash while they are full, and then the file goes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../checking-a-record-of-0-6-1/power")
from load import *
J = "-XX:TieredStopAtLevel=1"
def scenario(rig):
    rig.disk_size = "2g"; rig.configure([1, 2, 3], store_memory="512m")
    for n in (1, 2, 3): rig.start(n, java=J)
    rig.start_server(1, java="-Xmx512m " + J)
    load = Load([1], [(60, 100, 0.02)] * 2 + [(20, 200_000, 0.08)])
    def free(n): return (it := os.statvfs(rig.volume(n))).f_bavail * it.f_frsize
    def fill(n):
        with open(rig.volume(n) + "/ballast", "wb") as file: os.posix_fallocate(file.fileno(), 0, free(n) - (60 << 20))
    for full, crash, wiped in (([3], [3], [1]), ([2, 3], [1, 2, 3], []), ([1, 2, 3], [1, 2, 3], [1])):
        rig.disk(3, 1500, CHECKPOINTS); time.sleep(22)
        for n in full: fill(n)
        time.sleep(8); say("full", full, "free MB", [free(n) >> 20 for n in (1, 2, 3)], "flows", load.flows(2), load, rig.exited())
        rig.power_off(*crash); rig.disk(3, 0)
        for n in crash: rig.start(n)
        time.sleep(10); say("  restarted", crash, "flows", load.flows(2), "free MB", [free(n) >> 20 for n in (1, 2, 3)], rig.exited())
        for n in wiped: rig.wipe(n); rig.start(n)
        for n in full: os.unlink(rig.volume(n) + "/ballast")
        began = time.time(); time.sleep(0.5); ok = load.flows(60)
        say("  wiped", wiped, "flows", ok, "after %.1f" % (time.time() - began), "verified", ok and load.verify(1), load, rig.exited())
        if not (ok and until(lambda: rig.ready(1, 2, 3), 60) and until(rig.is_well, 40)) or load.wrong: say(rig.status()); return True
run(scenario, 420)
