"""A lone node is killed, stopped or loses power, again and again while it starts, under a checked load."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../checking-a-record-of-0-6-1/power")
from load import *
J = "-XX:TieredStopAtLevel=1"; OLD = os.environ["OLD"]; R = random.Random(int(os.environ.get("SEED", 1)))
def scenario(rig):
    rig.configure([1], store_memory="512m"); rig.start(1, java=J); rig.start_server(1, java="-Xmx400m " + J)
    load = Load([1], [(20, 100, 0.005)] * 3 + [(100, 60000, 0.05)], watched=True); end = time.time() + int(os.environ.get("SECONDS_", 150)); starts = 0
    while time.time() < end:
        time.sleep(R.uniform(0.1, 1.5)); did = []
        for _ in range(R.choice([1, 2, 3])):
            how = R.choice(["kill", "term", "power", "torn", "hung"]); began = time.time()
            if how == "hung": rig.disk(1, HANG, R.choice([ORDER, SECTIONS])); time.sleep(0.1)
            if how == "kill": rig.kill(1)
            elif how == "term": how = (how, rig.kill(1, how=signal.SIGTERM), round(time.time() - began, 1))
            else: rig.power_off(1, lost=1.0 if how == "power" else 0.5)
            rig.disk(1, R.choice([0, 2, 20])); seen = len(rig.log(1)); rig.start(1, launcher=R.choice([OLD] + [rig.signalbox] * 4)); starts += 1
            until(lambda: len(rig.log(1)) > seen, 10, 0.01); time.sleep(R.uniform(0, 1.2)); did.append(how)
            if rig.exited(): break
        began = time.time(); ok = not rig.exited() and load.flows(40)
        say(did, ok, "%.1f" % (time.time() - began), load)
        if not ok or load.wrong: say(rig.exited(), rig.log(1)[-2500:]); return True
    say(starts, "starts", load.verify(1), load)
    return bool(load.wrong)
run(scenario, 400)
