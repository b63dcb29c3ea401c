#!/usr/bin/env python3
"""tree cp, tree rm, an undo and backups, each killed midway and run again, beside the load, a listener and a consumer."""
from collections import Counter
from lab import *

random.seed(int(os.environ.get("SEED", 1)))
with Lab() as lab:
    a = lab.cluster("a")
    a.store(), a.server()
    load = Load([a.port()], sessions=4)
    archiver = lab.start("archiver", SIGNALBOX, "archive", *a.config, "archive")
    with open(lab.path("t.jsonl"), "w") as dump:
        print('{"path":"/t"}\n{"path":"/t/jobs","nextSequence":9000}', file=dump)
        for n in range(9000):
            print('{"path":"/t/jobs/j-%010d","data":"job %d"}' % (n, n), file=dump)
        for n in range(600):
            print('{"path":"/t/d%d"%s}' % (n, ("", ',"container":true', ',"ttl":600000')[n % 3]), file=dump)
            for m in range(20):
                print('{"path":"/t/d%d/%d","data":"%s"}' % (n, m, "x" * m), file=dump)
    listener = connect(a.port(), timeout=40)
    listener.call(106, text("/t") + i32(1))

    def keep(work):
        def repeat():
            try:
                while load.runs:
                    work()
                    time.sleep(0.02)
            except Exception as failure:
                load.wrong.append(repr(failure))
        threading.Thread(target=repeat, daemon=True).start()

    def thrice(*command, after="This is run"):
        for _ in range(2):
            cut_short(lab, 0.2 + random.random() * 0.6, *command, *a.config, after=after)
        lab.run(*command, *a.config, show=4, must=False)

    def alike(path):
        if lab.run("tree", "diff", "dump:t.jsonl:/t", path, *a.config, must=False, show=4)[0]:
            load.wrong.append(path + " differs")

    keep(listener.ping)
    thrice("tree", "load", "t.jsonl", "--rate", "6000"), alike("/t")
    thrice("tree", "cp", "/t", "/copy", "--rate", "6000"), alike("/copy")
    moment = "0x%x" % load.jobs[-1][4]
    thrice("tree", "rm", "/t", "--recursive", "--yes", "--rate", "6000")
    time.sleep(1)
    until = "0x%x" % load.jobs[-1][4]
    worker, consumed, produced = connect(a.port()), [], []

    def consume():
        try:
            for name in worker.children("/t/jobs")[:20]:
                data = worker.get("/t/jobs/" + name)[0]
                worker.delete("/t/jobs/" + name)
                consumed.append(data)
            produced.append(worker.create("/t/jobs/j-", b"new %d" % len(produced), SEQUENTIAL))
        except Refused as refusal:
            assert refusal.args[0] == NONODE, refusal
        time.sleep(0.2)

    keep(consume)
    thrice("restore", "--archive", "archive", "--path", "/t", "--at", moment, "--deleted-until", until, after="Restoring")
    for how in signal.SIGKILL, signal.SIGTERM:
        cut_short(lab, 0.1, "backup", *a.config, "one.bak", after="Copying", how=how)
    paused = lab.start("paused", SIGNALBOX, "backup", *a.config, "one.bak")
    wait_for("the backup", lambda: "Copying" in lab.log("paused") or paused.poll() is not None, pause=0.005)
    paused.send_signal(signal.SIGSTOP)
    lab.run("backup", *a.config, "one.bak", must=False)
    paused.send_signal(signal.SIGCONT)
    say("The paused backup: exit", paused.wait(), lab.log("paused")[-200:])
    lab.run("backup", *a.config, "one.bak"), lab.run("backup", "verify", "one.bak")
    say("Files:", [it for it in os.listdir(lab.dir) if "bak" in it])
    good = load.check(a.port())
    time.sleep(1)
    client = connect(a.port())
    jobs = Counter(consumed + [client.get("/t/jobs/" + it)[0] for it in client.children("/t/jobs")])
    wanted = Counter([b"job %d" % n for n in range(9000)] + [b"new %d" % n for n in range(len(produced))])
    events = Counter(Counter((kind, path) for kind, path, _ in listener.events if path.count("/") == 3 and "/d" in path).values())
    say(f"{len(consumed)} consumed, {len(produced)} produced, {len(jobs - wanted)} twice, {len(wanted - jobs)} lost. Events by how often: {events}")
    _, output = lab.run("tree", "diff", "dump:t.jsonl:/t", "/t", *a.config, must=False)
    sys.exit(not good or jobs != wanted or events != {2: 12000, 1: 12000} or "/t/d" in output or any(int(it[-10:]) < 9000 for it in produced))
