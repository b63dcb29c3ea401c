#!/usr/bin/env python3
"""Under load and mutual TLS, beside an archiver: renewed certificates, a replaced authority, killed and doubled rolls, and resizing."""
from lab import *

random.seed(int(os.environ.get("SEED", 1)))
PARTS = os.environ.get("PARTS", "renew killed doubled").split()
with Lab() as lab:
    folder, port = lab.path("local"), PORT
    at = "--dir", folder

    def local(*arguments, **options): return lab.run("local", *arguments, *at, **options)

    def pids(): return {os.path.basename(it): open(it).read() for it in glob.glob(folder + "/*.pid")}

    try:
        lab.run("certificates", "--dir", "first")
        shutil.copytree(lab.path("first/cluster"), lab.path("tls"))
        local("up", "--stores", "3", "--servers", "3", "--port", str(port), "--set", "cluster.tls-dir=" + lab.path("tls"), "--set", "server.loops=1", *os.environ.get("UP", "").split())
        connect(port).create_many((f"/bulk{n}" for n in range(10000)), b"x" * 2000)
        load = Load([port, port + 1, port + 2], sessions=10, timeout=12)
        archiver = lab.start("archiver", SIGNALBOX, "archive", *at, "archive")
        wait_for("a base", lambda: "Wrote a base" in lab.log("archiver"))
        archived = time.time()

        def install(source, authorities):
            for name in "tls.key", "tls.crt":
                shutil.copy(lab.path(source, "cluster", name), lab.path("tls"))
            with open(lab.path("tls/ca.crt"), "w") as file:
                file.writelines(open(lab.path(it, "cluster/ca.crt")).read() for it in authorities)
            time.sleep(4)
            lab.run("status", *at, must=False)

        if "renew" in PARTS:
            lab.run("certificates", "--dir", "first", "--renew"), install("first", ["first"])
            lab.run("certificates", "--dir", "second")
            install("first", ["first", "second"]), install("second", ["first", "second"]), install("second", ["second"])
        if "killed" in PARTS:
            before = pids()
            for step in range(1, 7):
                cut_short(lab, random.random() * 3, "local", "roll", *at, after=f"[{step}/", how=random.choice([signal.SIGKILL, signal.SIGTERM]))
                if "Restarted" in lab.log(f"command-{len(lab.processes) - 1}"):
                    break
            else:
                local("roll", show=8)
            load.wrong += [f"{name} was not restarted" for name, pid in pids().items() if before[name] == pid]
        if "doubled" in PARTS:
            other = lab.start("roll", SIGNALBOX, "local", "roll", *at)
            time.sleep(random.random() * 3)
            local("roll", must=False, show=14)
            say("The other: exit", other.wait(), lab.log("roll"))
        if "resize" in PARTS:
            for n in 1, 2, 3:
                cut_short(lab, 1 + random.random() * 2, "local", "add", "store", *at, after="Copied")
            local("roll", "--only", "store", must=False, show=20)
            backup = lab.start("backup", SIGNALBOX, "backup", *at, "moving.bak")
            removals = [lab.start(f"remove-{n}", SIGNALBOX, "remove", str(n), *at) for n in (1, 2, 3, 4)]
            for n, it in enumerate(removals, 1):
                say("remove", n, "exit", it.wait(), lab.log(f"remove-{n}").strip().splitlines()[-1])
            say("backup: exit", backup.wait(), lab.log("backup")[-200:])
            lab.run("backup", "verify", "moving.bak")
        load.moves()
        lab.run("status", *at, show=12, must=False)
        good = load.check(port)
        time.sleep(3)
        _, history = lab.run("history", "--archive", "archive", "/q", "--recursive", show=0, must=False)
        missing = {job[0] for job in load.jobs if job[2] > archived} - set(history.split())
        say(len(missing), "jobs are not in the archive. The archiver:", archiver.poll(), lab.log("archiver")[-400:])
        say(subprocess.run(f"grep -h ' ERROR ' {folder}/*.log | head", shell=True, capture_output=True, text=True).stdout)
        sys.exit(not good or bool(missing))
    finally:
        local("down", must=False)
