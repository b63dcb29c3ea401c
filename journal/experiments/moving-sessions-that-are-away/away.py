#!/usr/bin/env python3
"""away.py bin/signalbox 'cold move:NN serve:O promote:N end:N,O': takes sessions through those steps while their clients are away.

N is this build and O the launcher in OLD. A move names its backup's and its restore's, and ends in F if it goes to FoundationDB,
whose programs are in FDB. 'idle' first lets the old store trim, and 'swap:O' replaces the last servers while clients come and go.
"""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../breaking-the-tools-of-0.6.1")
from lab import *

T, BY, STEPS = 12, {"N": SIGNALBOX, "O": os.environ.get("OLD")}, [it.partition(":")[::2] for it in sys.argv[2].split()]
ARG = dict(STEPS)
def texts(paths): return i32(len(paths)) + b"".join(map(text, paths))


with Lab() as lab:
    lab.env["LD_LIBRARY_PATH"] = os.environ.get("FDB", "") + "/../lib"
    def cluster(on_fdb=False, launcher=SIGNALBOX, **settings):
        it = lab.cluster(f"c{lab.clusters}", session_max__timeout=f"{T}s", **settings)
        if not on_fdb:
            it.store(launcher=launcher)
            return it
        fdb, address = os.environ["FDB"], f"127.0.0.1:{it.base + 9}"
        open(lab.path(it.name + ".cluster"), "w").write(f"t:t@{address}\n")
        lab.start("fdb", fdb + "/fdbserver", "-p", address, "-C", it.name + ".cluster", "-d", it.name + "-data", "-L", ".")
        lab.start("cli", fdb + "/fdbcli", "-C", it.name + ".cluster", "--exec", "configure new single memory").wait()
        open(lab.path(it.config[1]), "w").write(
            f"foundationdb.cluster-file={it.name}.cluster\nfoundationdb.library={fdb}/../lib/libfdb_c.so\nserver.loops=1\nsession.max-timeout={T}s\n")
        return it

    def serve(versions):
        for n, version in enumerate(versions.split(","), 1):
            now.server(n, launcher=BY[version])
        return [now.port(n) for n in range(1, versions.count(",") + 2)]

    def resume(client):
        return wait_for("a handshake", lambda: client.connect(random.choice(ports)), 40)

    def lists(client):
        resume(client)
        client.call(105, struct.pack(">q", client.zxid) + texts(["/o"] * (client is not idle)) + texts([]) * 3 + texts(["/a"]), -8)
        client.exists("/")
        return [it[:2] for it in client.events]

    first = BY[ARG.get("from", "N")]
    now = cluster(launcher=first)
    now.server(launcher=first)
    def new(): return connect(now.port(), timeout=T)
    writer = new()
    for path in "/a", "/b", "/o", "/route", "/locks":
        writer.create(path)
    listeners, others, ahead, dead, idle, mover = [new() for _ in range(12)], [new() for _ in range(10)], [new() for _ in range(12)], new(), new(), new()
    everyone = listeners + others + ahead + [dead, idle, mover, writer]
    for it in everyone[:-1]:
        it.create(f"/locks/{it.id:x}", b"", EPHEMERAL)
    for it in listeners + [idle, dead]:
        it.call(106, text("/a") + i32(1))
    for it in others:
        it.call(106, text("/b") + i32(1))
    for it in listeners:
        it.get("/o", True)
    writer.create("/b/x")
    for _ in range(50 if "idle" in ARG else 2):
        time.sleep(1)
        for it in everyone:
            it.ping()
    abandoned = mover.id, mover.password, mover.zxid
    mover.drop(), mover.connect(now.port()), mover.set("/route", b"new")
    for it in everyone[:-1]:
        it.drop()
    writer.create("/a/x"), writer.set("/a/x", b"1"), writer.delete("/a/x"), writer.set("/o", b"1")
    owed = [(1, "/a/x"), (3, "/a/x"), (2, "/a/x"), (3, "/o")]
    last = writer.zxid
    writer.close()
    lab.kill(*now.servers.values())

    for step, arg in STEPS:
        if step == "cold":
            lab.kill(now.stores[1])
            now.store(launcher=BY[arg or "N"])
        elif step == "serve":
            connect(serve(arg)[0]).close()
            lab.kill(*now.servers.values())
        elif step == "move":
            old, now = now, cluster(arg.endswith("F"), BY[arg[1]])
            lab.run("backup", "--planned-move", *old.config, old.name + ".bak", launcher=BY[arg[0]], show=0)
            lab.run("restore", "--planned-move", *now.config, old.name + ".bak", launcher=BY[arg[1]])
            lab.kill(*old.stores.values())
        elif step == "promote":
            old, now = now, cluster(launcher=BY[arg], cluster_await__import="true")
            standby = lab.start(now.name, BY[arg], "standby", *now.config, "--primary", old.config[1])
            wait_for("the copy", lambda: "Copied and verified" in lab.log(now.name))
            lab.run("promote", *now.config, launcher=BY[arg])
            lab.kill(standby, *old.stores.values())

    ports, wrong, gone = serve(ARG["end"]), [], []
    for port in ports:
        connect(port).close()
    opened = time.time()
    def attempt(what, task):
        try:
            task()
        except Exception as failure:
            wrong.append(f"{what}: {failure!r}")

    def listen(client, seconds):
        """Until then, each connection ends right after its handshake."""
        while time.time() < opened + seconds:
            resume(client), time.sleep(random.random()), client.drop(), time.sleep(1)
        events = lists(client)
        assert events == owed[:3 if client is idle else 4], events
        assert client.exists(f"/locks/{client.id:x}"), "its lock has gone"
        client.close()

    def outlast():
        client = connect(ports[0])
        while not gone:
            try:
                client.exists(f"/locks/{dead.id:x}") or gone.append(time.time() - opened)
                time.sleep(0.1)
            except OSError:
                resume(client)
        client.close()
        assert gone[0] < T + 5, gone

    def overtake():
        with socket.create_connection(("127.0.0.1", ports[0])) as link:
            link.sendall(text(struct.pack(">iqiq", 0, abandoned[2], T * 1000, abandoned[0]) + text(abandoned[1]) + b"\0")
                         + text(i32(1) + i32(5) + text("/route") + text("old") + i32(-1)))
            time.sleep(2)
        resume(mover)
        assert mover.get("/route")[0] == b"new", "the abandoned write has landed"
        mover.close()

    resumed = []
    def claim(client, bits):
        client.zxid = last + (1 << bits)
        try:
            client.connect(ports[0]), resumed.append(bits), client.close()
        except (Expired, OSError):
            pass

    def swap():
        time.sleep(T + 6)
        for n in list(now.servers):
            lab.kill(now.servers[n], how=signal.SIGTERM), now.server(n, launcher=BY[ARG["swap"]]), connect(now.port(n)).close()

    late = 2 * T + 18
    tasks = [("the dead one", outlast), ("the mover", overtake), ("the idle one", lambda: listen(idle, late))] + [("swap", swap)] * ("swap" in ARG)
    tasks += [(f"a listener at {s} s", lambda it=it, s=s: listen(it, s)) for it, s in zip(listeners, [0, 5, late] * 4)]
    tasks += [("one that is ahead", lambda it=it, n=n: claim(it, 14 + 3 * n)) for n, it in enumerate(ahead)]
    threads = [threading.Thread(target=attempt, args=task) for task in tasks]
    [it.start() for it in threads], [it.join() for it in threads]
    left = len(connect(ports[0]).children("/locks"))
    say(f"The dead one's lock went {[round(it - T, 1) for it in gone]} s after T, and {left} locks are left. Resumed with 2^{max(resumed, default=0)} zxids too many.")
    for line in sorted(set(wrong)):
        say("WRONG", wrong.count(line), line)
    for log in glob.glob(lab.path("*-server-*.log")):
        [say(log.split("/")[-1], line[:200]) for line in open(log) if "ERROR" in line or "Exception" in line]
    sys.exit(bool(wrong or left))
