#!/usr/bin/env python3
"""A queue is loaded from a dump after the last backup, and used. The cluster is lost and restored, and the dump is loaded again.

The producer then gets names that it has had. CONTROL=1 takes the backup after the load. FORCED=1 loses the primary of a standby instead.
"""
from lab import *

FORCED, NEXT = bool(os.environ.get("FORCED")), int(os.environ.get("NEXT", 100_000_000))
with Lab() as lab:
    old, new = lab.cluster("old"), lab.cluster("new", cluster_await__import="true")
    old.store(), old.server(), new.store(), new.server()
    client = connect(old.port())
    client.create("/queue")
    with open(lab.path("queue.jsonl"), "w") as dump:
        print('{"path":"/queue","nextSequence":%d}\n{"path":"/queue/job-%010d","data":"old"}' % (NEXT, NEXT - 1), file=dump)
    if CONTROL:
        lab.run("tree", "load", *old.config, "queue.jsonl")
    if FORCED:
        standby = lab.start("standby", SIGNALBOX, "standby", *new.config, "--primary", "old.properties")
        wait_for("the copy", lambda: "Copied and verified" in lab.log("standby"))
        lab.kill(standby)
    else:
        lab.run("backup", *old.config, "old.bak")
    lab.run("tree", "load", *old.config, "queue.jsonl")
    client = connect(old.port())
    before = [client.create("/queue/job-", b"", SEQUENTIAL) for _ in range(5)]
    old.lose()
    lab.run(*(("promote", "--primary-is-down") if FORCED else ("restore", "old.bak")), *new.config, show=6)
    client = connect(new.port())
    first = client.create("/queue/job-", b"", SEQUENTIAL)
    lab.run("tree", "load", *new.config, "queue.jsonl")
    client = connect(new.port())
    after = [client.create("/queue/job-", b"", SEQUENTIAL) for _ in range(5)]
    say("Before the loss:", *before, "\nFirst after it:", first, "\nAfter the second load:", *after)
    sys.exit(first <= max(before) or bool(set(before) & set(after)))
