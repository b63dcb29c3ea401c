#!/usr/bin/env python3
"""The guides' steps for growing from one node, replacing and moving nodes, force-rejoin and old copies, under load and beside an archiver."""
from lab import *

with Lab() as lab:
    a = lab.cluster("a", store_may__grow="true", session_max__timeout="20s")
    address = {n: f"127.0.0.1:{PORT + 3 + n}" for n in range(1, 5)} | {n: f"127.0.0.1:{PORT + 20 + n}" for n in range(5, 10)}
    nodes, lost = {}, []

    def listed(*numbers):
        lines = [it for it in open(lab.path("a.properties")) if not it.startswith("store.nodes")]
        with open(lab.path("a.properties"), "w") as file:
            file.writelines(lines + ["store.nodes=" + ",".join(address[n] for n in numbers) + "\n"])

    def start(n, disk=None):
        nodes[n] = lab.start(f"store-{n}", SIGNALBOX, "store", *a.config, "--dir", f"disk-{disk or n}", "--set", "store.address=" + address[n])

    def status(): return lab.run("status", *a.config, must=False, show=0)

    def settled(step):
        try:
            wait_for(step, lambda: (it := status())[0] == 0 and "any one node" in it[1] and "moving" not in it[1], 120, 1)
        finally:
            say(time.strftime("%T"), "==", step, "\n" + status()[1])
        load.moves()

    start(1), a.server()
    wait_for("the node", lambda: "waiting for force-rejoin" in status()[1])
    lab.run("force-rejoin", "--accept-data-loss", *a.config)
    connect(a.port()).create_many((f"/bulk{n}" for n in range(3000)), b"x" * 1000)
    load = Load([a.port()])
    archiver = lab.start("archiver", SIGNALBOX, "archive", *a.config, "archive")
    wait_for("a base", lambda: "Wrote a base" in lab.log("archiver"))
    archived = time.time()
    listed(1, 2, 3), start(2), start(3)
    settled("grown from one node")

    lab.kill(nodes.pop(1)), start(4)
    wait_for("node 4", lambda: address[4] in status()[1])
    cut_short(lab, 0.3, "remove", address[1], *a.config, after="\n")
    lab.run("remove", address[1], *a.config, must=False)
    listed(2, 3, 4)
    settled("replaced the founder")
    start(1)
    time.sleep(15)
    say("The dead founder came back: exit", nodes[1].poll(), lab.log("store-1")[-300:])
    lab.kill(nodes.pop(1))

    lab.kill(*nodes.values(), how=signal.SIGTERM), nodes.clear(), listed(5, 6, 7)
    for n in 5, 6, 7:
        start(n, n - 3)
    settled("moved all nodes")
    assert not load.expiries, "an expiry"
    time.sleep(2)
    _, history = lab.run("history", "--archive", "archive", "/q", "--recursive", show=0, must=False)
    load.wrong += [f"not archived: {job[0]}" for job in load.jobs if archived < job[2] and job[3] < time.time() - 20 and job[0] not in history]

    began = time.time()
    lab.kill(nodes[5])
    load.moves()
    lab.kill(nodes[6], nodes[7]), forget_marks(lab)
    lost.append((began - 1, time.time()))
    shutil.rmtree(lab.path("disk-3")), shutil.rmtree(lab.path("disk-4"))
    start(5, 2), start(6, 3)
    time.sleep(15)
    say(status()[1])
    for _ in range(4):
        lab.run("force-rejoin", "--accept-data-loss", *a.config, must=False, show=3)
        time.sleep(6)
        if "store is serving" in status()[1]:
            break
    start(7, 4)
    a.servers[1].wait(120)
    a.server()
    settled("forced")
    holds = len(load.holds)
    wait_for("locks", lambda: len(load.holds) > holds + 3)
    say("The archiver: exit", archiver.poll(), lab.log("archiver")[-500:])
    lab.run("backup", "after.bak", *a.config)
    sys.exit(not load.check(a.port(), lost, may_expire=True))
