"""A wiped node of either version copies from donors of either, under a checked load, on a clean and a lossy link. Then it must stand in."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../checking-a-record-of-0-6-1/power")
from load import *
J = "-XX:TieredStopAtLevel=1"; OLD = os.environ["OLD"]
def scenario(rig):
    V = dict(old=OLD, new=rig.signalbox); rig.may_lose_power = False
    sh("ip", "link", "set", "lo", "mtu", "9000")
    rig.configure([1, 2, 3], store_memory="1g")
    for n in (1, 2, 3): rig.start(n, java=J, launcher=OLD)
    rig.start_server(1, java="-Xmx400m " + J)
    load = Load([1], [(50, 100, 0.02)] * 2 + [(500, 60000, 0.3), (25, 300_000, 1)])
    for donors in os.environ.get("DONORS", "new old").split():
        for n in (1, 2):
            rig.kill(n, how=signal.SIGTERM); rig.start(n, launcher=V[donors]); time.sleep(1); until(lambda: rig.ready(1, 2, 3), 60)
        for peer, loss in (("new", 0), ("old", 0), (donors, 2), ("new" if donors == "old" else "old", 2)):
            rig.wipe(3); load.take_gaps()
            sh("nft", "-f", "-", text=True, input="table ip cuts\ndelete table ip cuts\ntable ip cuts {\nchain in {\ntype filter hook input priority 0\n%s}\n}\n" % (f"ip daddr 127.0.1.3 numgen random mod 100 < {loss} drop\n" if loss else ""))
            rig.start(3, launcher=V[peer]); files = lambda: sum(it.startswith("partition-") and it[10:].isdigit() for it in (os.listdir(rig.dir(3)) if os.path.isdir(rig.dir(3)) else []))
            until(files, 40, 0.02); began = time.time(); ok = until(lambda: files() >= 96, 70, 0.05)
            say("donors", donors, "peer", peer, "loss", loss, ok, files(), "files in %.1f s" % (time.time() - began), "gaps", load.take_gaps(), rig.exited()); rig.cut()
            if not ok: say(os.listdir(rig.dir(3))[:9], rig.log(3)[-1500:]); return True
            until(lambda: rig.ready(3), 30); time.sleep(1)
        rig.kill(1); say("stands in", load.flows(20), load.verify(1), load); rig.start(1); time.sleep(1); until(lambda: rig.ready(1, 2, 3), 60)
    return bool(load.wrong)
run(scenario, 420)
