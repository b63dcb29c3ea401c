#!/usr/bin/env python3
"""Node 1 fails as $FIRST says: wipe or power. Node 2's directory is then copied whole, as to a new disk. Node 3 stays up.

Exits with 1 if a live session is ended. CONTROL=1 does not copy the directory. STOP=1 stops node 2 with SIGTERM.
"""
from rig import *

def scenario(rig):
    java = "-Xmx320m -XX:TieredStopAtLevel=1"
    rig.configure([1, 2, 3])
    [rig.start(n, java=java) for n in (1, 2, 3)]
    rig.start_server(1, java=java)
    need(until(lambda: rig.ready(1, 2, 3), 60), "no start")
    client = Client([1]).reconnect()
    client.create("/lock", flags=1)
    rig.wipe(1) if os.environ["FIRST"] == "wipe" else rig.power_off(1)
    time.sleep(1.5)
    client.set("/lock", b"last")
    if os.environ.get("STOP"):
        rig.kill(2, how=signal.SIGTERM)
    rig.power_off(2)
    if not CONTROL:
        os.rename(rig.dir(2), rig.dir(2) + ".old")
        sh("cp", "-a", rig.dir(2) + ".old", rig.dir(2))
    rig.start(1), rig.start(2)
    need(until(lambda: rig.ready(1, 2, 3), 30), rig.status())
    time.sleep(3)
    say("the server says that writes may be lost:", "may have lost writes" in rig.log("server-1"))
    try:
        say(client.reconnect().get("/lock"))
    except Expired:
        return True
run(scenario)
