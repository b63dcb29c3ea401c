#!/usr/bin/env python3
"""One node is slow to load its checkpoints, and then the log of sections hangs on another. Do the first and the third go on writing?

CONTROL=1 lets the first node load. WHOLE=1 makes all of the other disk hang.
"""
import sys
sys.dont_write_bytecode = True
from rig import *

CHECKPOINT_READS = 6


def scenario(rig):
    rig.configure([1, 2, 3])
    for n in (1, 2, 3):
        rig.start(n, java="-Xmx256m -XX:TieredStopAtLevel=1")
    rig.start_server(1, java="-Xmx300m -XX:TieredStopAtLevel=1")
    need(until(lambda: rig.ready(1, 2, 3), 90), "no start")
    acks = []

    def write(path):
        client = Client([1]).reconnect()
        client.create(path)
        while True:
            try:
                client.set(path, bytes(100_000))
                acks.append(time.time())
                time.sleep(0.02)
            except (OSError, Refused):
                client.reconnect()

    for i in range(4):
        threading.Thread(target=write, args=(f"/n{i}",), daemon=True).start()
    need(until(lambda: all(len(glob.glob(rig.dir(n) + "/partition-*")) > 90 for n in (1, 2, 3)), 90), "no checkpoint")
    loader, hung = (n for n in (1, 2, 3) if n != rig.leader())
    rig.kill(loader)
    rig.disk(loader, 0 if CONTROL else 1, CHECKPOINT_READS)
    rig.start(loader)
    time.sleep(12)
    need(time.time() - acks[-1] < 2, "no writes before the hang")
    rig.disk(hung, HANG, *() if os.environ.get("WHOLE") else [SECTIONS])
    began = time.time()
    time.sleep(20)
    times = [began] + [it for it in acks if it > began] + [time.time()]
    wait = max(b - a for a, b in zip(times, times[1:]))
    say(f"{len(times) - 2} writes in 20 s, and the longest wait was {wait:.1f} s.", rig.status())
    rig.disk(loader, 0, CHECKPOINT_READS)
    began = time.time()
    say("once it could load:", f"writes after {time.time() - began:.1f} s" if until(lambda: acks[-1] > began, 30, 0.05) else "no writes")
    return wait > 10


run(scenario)
