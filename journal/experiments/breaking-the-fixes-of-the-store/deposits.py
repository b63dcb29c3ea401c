"""Deposits beside 0.6: each version makes, reads, changes and deletes the other's znodes; then the largest multis of each.

OLD is the launcher of 0.6, WATCHERS a number of recursive watchers, and FDB the path of FoundationDB's library.
"""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../checking-a-record-of-0-6-1/power")
from load import *
J = "-XX:TieredStopAtLevel=1"; OLD = os.environ["OLD"]
LONG = i32(9) + OPEN_ACL[4:] + b"".join(i32(31) + field("ip") + field(f"10.0.0.{i}") for i in range(8))
def scenario(rig):
    if os.environ.get("FDB"):
        open(rig.root + "/fdb.cluster", "w").write("t:t@127.0.0.1:4500\n")
        rig.launch("fdb", ["fdbserver", "-p", "127.0.0.1:4500", "-C", "fdb.cluster", "-d", "fdb-data", "-L", "."])
        sh("fdbcli", "-C", rig.root + "/fdb.cluster", "--exec", "configure new single memory")
        rig.configure(foundationdb_cluster__file=rig.root + "/fdb.cluster", foundationdb_library=os.environ["FDB"])
    else:
        rig.configure([1], store_memory="2g"); rig.may_lose_power = False; rig.start(1, java=J, launcher=OLD)
    rig.start_server(1, launcher=OLD, java="-Xmx1g " + J); rig.start_server(2, java="-Xmx1g " + J)
    old, new = (Client([n], patience=30).reconnect() for n in (1, 2)); need(old and new, "no start " + rig.log("server-1")[-900:])
    bad = 0
    def tried(f, *a):
        try: return f(*a) or "ok"
        except Refused as e: return e.args[0]
    for size in () if os.environ.get("WATCHERS") else (10, 47, 48, 49, 200, 4000, 8100):
      for acl in (OPEN_ACL, LONG):
        for data in (b"", b"x" * 40000):
          for flags in (0, 1, 2, 4):
            for a, b in ((new, old), (old, new), (new, new)):
                p = a.call(1, field("/" + "p" * size) + field(data) + acl + i32(flags))[4:].decode()
                same = lambda: all(a.call(op, field(p) + t) == b.call(op, field(p) + t) for op, t in ((3, b"\0"), (4, b"\0"), (12, b"\0"), (6, b"")))
                ok = same() and b.call(4, field(p) + b"\1")[4:4 + len(data)] == data
                a.call(4, field(p) + b"\1"); b.set(p, data + b"y"); a.call(7, field(p) + LONG + i32(0)); ok &= same() and a.get(p) == data + b"y"
                a.call(4, field(p) + b"\1"); b.call(8, field(p) + b"\1"); b.delete(p)
                ok &= tried(a.get, p) == tried(b.get, p) == NONODE and len(a.events) >= 2 and len(b.events) >= 2
                if not ok: bad += 1; say("WRONG", size, len(acl), len(data), flags, a is new, b is new, len(a.events), len(b.events))
                a.events.clear(); b.events.clear()
    say("mixed use: wrong", bad)
    new.create("/m")
    watchers = [Client([2], patience=30).reconnect() for _ in range(int(os.environ.get("WATCHERS", 0)))]
    for i, it in enumerate(watchers): it.call(106, field("/m" if i % 2 else "/") + i32(1))
    def ping(): [(it.get("/"), it.events.clear()) for it in (old, new, *watchers)]
    for size, acl, parents in ((20, OPEN_ACL, 0), (50, OPEN_ACL, 0), (100, OPEN_ACL, 0), (1000, OPEN_ACL, 0), (8000, OPEN_ACL, 0), (20, LONG, 0), (100, LONG, 0)):
        out = []
        for c in (old, new):
            step = lambda i: field(("/m/%06d" % i).ljust(size, "x"))
            n = 1_040_000 // (9 + len(step(0)) + 8 + len(acl))
            while (r := tried(c.multi, [(1, step(i) + field(b"") + acl + i32(0)) for i in range(n)])) != "ok" and n > 1: n = n * 9 // 10; ping()
            out.append((n, tried(c.multi, [(2, step(i) + i32(-1)) for i in range(n)]))); ping()
            for it in c.children("/m") if out[-1][1] != "ok" else []: c.delete("/m/" + it)
        say("path", size, "acl", len(acl), "largest multi of creates, and its delete: 0.6", out[0], "new", out[1]); bad += out[1][0] < out[0][0]
    return bad
run(scenario, 300)
