#!/usr/bin/env python3
"""'reopen --set-back' at the store of a standby that follows, and then a promotion."""
from lab import *

with Lab() as lab:
    old, new = lab.cluster("old", session_max__timeout="20s"), lab.cluster("new", cluster_await__import="true", session_max__timeout="20s")
    old.store(), old.server(), new.store()
    load = Load([old.port()], sessions=4)
    follow = SIGNALBOX, "standby", *new.config, "--primary", "old.properties"
    standby = lab.start("standby", *follow)
    wait_for("the copy", lambda: "Copied and verified" in lab.log("standby"))
    lab.run("reopen", "--set-back", *new.config, must=False, show=3)
    new.server()
    load.moves(), time.sleep(8)
    try:
        Client(new.port(), patience=3)
        load.wrong.append("the standby serves")
    except OSError:
        pass
    say("The standby: exit", standby.poll(), lab.log("standby")[-400:])
    load.ports = [old.port(), new.port()]
    lab.run("promote", *new.config, show=8)
    load.moves()
    sys.exit(not load.check(new.port(), may_expire=True))
