#!/usr/bin/env python3
"""Promotions in a row under load, planned and forced, with the commands killed midway or doubled. SEED draws the moments."""
from lab import *

random.seed(int(os.environ.get("SEED", 1)))
with Lab() as lab:
    def cluster(n, **settings):
        it = lab.cluster(f"c{n}", base=PORT + 10 * (n % 6), session_max__timeout="20s", **settings)
        it.store(), it.server()
        return it

    old, lost = cluster(0), []
    connect(old.port()).create_many((f"/bulk{n}" for n in range(5000)), b"x" * 100)
    load = Load([old.port()])
    for n, kind in enumerate(os.environ.get("KINDS", "killed forced doubled killed forced-killed forced-doubled killed").split(), 1):
        say(time.strftime("%T"), "==", kind)
        new, expiries = cluster(n, cluster_await__import="true"), len(load.expiries)
        follow = "standby", *new.config, "--primary", old.config[1]
        cut_short(lab, random.random() * 0.4, *follow, after="Copying")
        standby = lab.start(f"standby-{n}", SIGNALBOX, *follow)
        wait_for("the copy", lambda: any(it in lab.log(f"standby-{n}") for it in ("Copied and verified", "ollowing")))
        time.sleep(2)
        promote = "promote", *new.config
        if "forced" in kind:
            began = time.time()
            lab.kill(standby)
            load.moves()
            old.lose()
            lost.append((began - 3, time.time()))
            promote += "--primary-is-down",
        load.ports = [old.port(), new.port()]
        if "killed" in kind:
            cut_short(lab, random.random() * 0.25, *promote, after="Going on without" if "forced" in kind else random.choice(["Stopping the primary", "Comparing"]))
        other = lab.start(f"promote-{n}", SIGNALBOX, *promote) if "doubled" in kind else None
        code, _ = lab.run(*promote, must=not other, show=7)
        if other:
            say("The other: exit", other.wait(), lab.log(f"promote-{n}")[-500:])
            if code and other.returncode:
                lab.run(*promote, show=7)
        load.moves()
        if "forced" in kind:
            holds = len(load.holds)
            wait_for("locks", lambda: len(load.holds) > holds + 3)
            wait_for("every client to hear of its expiry", lambda: len(load.expiries) == expiries + len(load.threads))
            say(f"The first lock came {load.holds[holds][0] - lost[-1][1]:.1f} s after the loss")
        elif len(load.expiries) > expiries:
            load.wrong.append(f"an expiry in promotion {n}")
        lab.kill(standby), old.lose()
        old, load.ports = new, [new.port()]
    sys.exit(not load.check(old.port(), lost, may_expire=True))
