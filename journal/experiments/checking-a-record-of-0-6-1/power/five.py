#!/usr/bin/env python3
"""The moment that `copies 5` returns, the leader and another old voter are killed. Writes must go on. Run it as random-faults.py."""
import os, sys
sys.dont_write_bytecode = True
from load import *

def scenario(rig):
    nodes, failed = [1, 2, 3, 4, 5], False
    rig.configure(nodes)
    [rig.start(n, java="-Xmx320m -XX:TieredStopAtLevel=1") for n in nodes]
    rig.start_server(1, java="-Xmx300m -XX:TieredStopAtLevel=1")
    need(until(lambda: rig.ready(*nodes), 120), "no start")
    load, end = Load([1], [(20, 100, 0.02)] * 3, watched=True), time.time() + 60 * float(os.environ.get("MINUTES", 5))
    while time.time() < end:
        need(until(rig.is_well, 90), "not well")
        old = [int(it.split()[0]) for it in rig.command("status")[1].splitlines() if it[:1].isdigit() and ("leader" in it or "follower" in it)]
        slow = {n: random.choice([0, 0, 100, 400]) for n in nodes}
        [rig.disk(n, millis, ORDER) for n, millis in slow.items()]
        command = rig.begin_command("copies", 5)
        text = command.stdout.read()
        victims = [leader := rig.leader(), random.choice([n for n in old if n != leader])]
        rig.power_off(*victims)
        began, flowed = time.time(), not time.sleep(0.5) and load.flows(25)
        say("copies 5 exits", command.wait(), "old", old, "slow", slow, "killed", victims, "writes after %.1f s" % (time.time() - began) if flowed else "NO WRITES\n" + text + rig.status())
        failed |= not flowed and command.returncode == 0
        [rig.disk(n, 0) for n in nodes]
        [(random.random() < 0.5 and rig.wipe(n), rig.start(n)) for n in victims]
        need(until(lambda: rig.ready(*nodes), 90) and load.verify(1), "not back")
        say("copies 3 exits", rig.command("copies", 3)[0], "voters 3 exits", rig.command("voters", 3)[0], load)
    return failed or bool(load.wrong)
run(scenario, 900)
