"""A node with slow checkpoints trims its log by its peers'. Then it and a peer fail. CASES lists how."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../checking-a-record-of-0-6-1/power")
from load import *
J = "-XX:TieredStopAtLevel=1"
def scenario(rig):
    rig.configure([1, 2, 3], store_memory="256m")
    for n in (1, 2, 3): rig.start(n, java=J)
    rig.start_server(1, java="-Xmx512m " + J)
    need(until(lambda: rig.ready(1, 2, 3), 90), "no start " + rig.log(1)[-900:])
    load = Load([1], [(60, 100, 0.02)] * 2 + [(10, 200_000, 0.04)] * 2)
    def log_files(n): return sorted(glob.glob(rig.dir(n) + "/sections.log*"))
    for case in os.environ["CASES"].split():
        s = rig.leader() if case.endswith("!") else next(n for n in (1, 2, 3) if n != rig.leader())
        a, b = (n for n in (1, 2, 3) if n != s)
        case = case.rstrip("!")
        load.shapes[2:] = [(10, 200_000, 0.03)] * 2
        rig.disk(s, 3000, CHECKPOINTS)
        last = log_files(s)[-1]
        need(until(lambda: last not in log_files(s) and log_files(s)[0] > last, 100), "no trim")
        time.sleep(2)
        say(case, "slow", s, "logs", [len(log_files(n)) for n in (s, a, b)], load)
        load.shapes[2:] = [(10, 200_000, 0.2)] * 2
        back = [s, b]
        if case == "kill": rig.kill(s, b); back = [s]
        if case == "power": rig.power_off(s, a, b); back = [s, a, b]
        if case == "only":  # the newest writes are only on the slow node and on a disk that is then lost
            rig.kill(a); time.sleep(6); say("without a:", load.flows(5)); rig.kill(s); rig.wipe(b); back = [s, a, b]
        if case == "paused":
            rig.send(a, signal.SIGSTOP); time.sleep(6); say("without a:", load.flows(5)); rig.kill(s, b); rig.send(a, signal.SIGCONT); back = [s]
        rig.disk(s, 0); began = time.time()
        for n in back: rig.start(n)
        time.sleep(0.5); ok = load.flows(50)
        say("flows", ok, "after %.1f" % (time.time() - began), "verified", ok and load.verify(1), load, rig.exited())
        if not ok: say(rig.status()); [say(n, rig.log(n)[-1500:]) for n in (s, a, b)]
        if not rig.runs(b): rig.start(b)
        well = until(lambda: rig.ready(1, 2, 3), 60) and until(rig.is_well, 40)
        say("well", well, [it[-110:] for it in rig.log(s).splitlines() if "Copying" in it or "now begins" in it][-2:])
        if not well or load.wrong: say(rig.status()); return True
    load.verify(1); say(load)
    return bool(load.wrong)
run(scenario, 500)
