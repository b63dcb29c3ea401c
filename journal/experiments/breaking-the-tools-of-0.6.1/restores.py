#!/usr/bin/env python3
"""Restores that are killed, doubled or followed by another file, and other commands at a store that is half full or a standby."""
from lab import *

with Lab() as lab:
    a = lab.cluster("a")
    a.store(), a.server()
    client = connect(a.port())
    for name in "one", "two":
        client.create("/" + name)
        client.create_many((f"/{name}/{n}" for n in range(40000)), b"x" * 100)
        client.create(f"/{name}-owned", b"", EPHEMERAL)
        lab.run("backup", *a.config, name + ".bak")
        client.close()
        lab.run("tree", "rm", "--recursive", "--yes", "/one", *a.config, must=False)
        client = connect(a.port())
    failed = False

    def serves(cluster):
        try:
            return Client(cluster.port(), patience=3)
        except OSError:
            return None

    def whole(cluster, names):
        global failed
        client = connect(cluster.port())
        top = [it for it in client.children("/") if it in ("one", "two")]
        code, _ = lab.run("tree", "diff", *cluster.config, f"backup:{top[0]}.bak:/", "/", must=False)
        say("It has", client.children("/"))
        failed |= bool(code) or len(top) != 1 or top[0] not in names

    for round in range(4):
        b = lab.cluster(f"b{round}", base=PORT + 20, cluster_await__import="true")
        b.store(), b.server()
        wait_for("the store", lambda: lab.run("status", *b.config, must=False, show=0)[0] in (0, 5))
        if round == 3:
            runs = {it: lab.start("restore-" + it, SIGNALBOX, "restore", *b.config, it + ".bak") for it in ("one", "two")}
            won = [it for it, run in runs.items() if run.wait() == 0]
            say(lab.log("restore-one")[-300:], lab.log("restore-two")[-300:])
            failed |= len(won) > 1
            won or lab.run("restore", *b.config, "two.bak")
            whole(b, won or ["two"])
        elif cut_short(lab, round * 0.25, "restore", *b.config, "one.bak", after="Writing"):
            if round == 0:
                for command in ("reopen",), ("reopen", "--set-back"), ("backup", "half.bak"), ("tree", "set", "/x", "y", "--create"), ("upgrade", "--confirm"), ("promote",):
                    lab.run(*command, *b.config, must=False)
            if round == 1:
                lab.kill(b.stores[1], b.servers[1])
                b.store(), b.server(1, "--set", "cluster.await-import=false")
                time.sleep(8)
            if serves(b):
                say("A HALF IS SERVED")
                failed = True
            lab.run("restore", *b.config, "two.bak")
            whole(b, ["two"])
        b.lose()

    b = lab.cluster("standby", base=PORT + 20, cluster_await__import="true")
    b.store(), b.server()
    standby = lab.start("standby", SIGNALBOX, "standby", *b.config, "--primary", "a.properties")
    wait_for("the copy", lambda: "Copied and verified" in lab.log("standby"))
    for command in ("restore", "one.bak"), ("restore", "one.bak", "--path", "/one"), ("reopen",), ("reopen", "--set-back"), ("backup", "standby.bak"), \
            ("ban", "--address", "10.0.0.1", "--for", "1m"), ("archive", "--off"), ("addresses", "set", f"127.0.0.1:{b.port()}", "--force"), ("forget", "--all"):
        lab.run(*command, *b.config, must=False)
    failed |= bool(serves(b))
    lab.run("promote", *b.config, show=6)
    whole(b, ["two"])
    sys.exit(failed)
