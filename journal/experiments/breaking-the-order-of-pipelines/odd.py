#!/usr/bin/env python3
"""odd.py PORT SECONDS: sends odd requests one at a time, then the same as one pipeline, and compares the replies.

Listings end a batch, so the writes behind them are read for ahead. Exits with 1 if the replies differ.
"""
import collections, os, random, socket, struct, sys, threading, time

i32 = lambda n: struct.pack(">i", n)
text = lambda s: i32(len(s)) + (s.encode() if isinstance(s, str) else s)
acl = lambda rights=31, padding=0: i32(1 + padding) + i32(rights) + text("world") + text("anyone") + b"".join(i32(1) + text("digest") + text(f"u{i}:{'x' * 28}") for i in range(padding))
create = lambda path, data=b"", flags=0, rights=acl(): (1, text(path) + text(data) + rights + i32(flags))
multi = lambda steps, code=14: (code, b"".join(struct.pack(">ibi", c, 0, -1) + b for c, b in steps) + struct.pack(">ibi", -1, 1, -1))
tally, end = collections.Counter(), time.time() + float(sys.argv[2])


def requests(seed, root):
    r = random.Random(seed)
    good = lambda: root + r.choice(["/a", "/b", "/c", "/d", "/a/x", "/a/y", "/b/x", "/a/n0000000001"])
    path = lambda: good() if r.random() < 0.85 else r.choice(["bad", root + "//", root + "/a/", root + "/\0", root + "/" + "l" * 9000, "/keeper/x"])
    data = lambda: b"v" * r.choice([0, 5, 50] * 6 + [17000, 60000, 300000])

    def step():
        return r.choice([lambda: create(path(), data(), r.choice([0, 0, 0, 1, 99])), lambda: create(root + "/a/n", b"", 2),
                         lambda: (5, text(path()) + text(data()) + i32(r.choice([-1, -1, 0, 1]))), lambda: (2, text(path()) + i32(-1)),
                         lambda: create(path(), rights=acl(31, 900))])()

    def request():
        n = r.randrange(20)
        if n < 8:
            return step()
        if n < 11:
            return multi([r.choice([step(), (13, text(path()) + i32(r.choice([-1, 1])))]) for _ in range(r.randrange(4))])
        if n < 16:
            return 8, text(good()) + bytes([r.randrange(2)])
        return r.choice([(7, text(path()) + acl(r.choice([31, 31, 17, 30]), r.choice([0, 900])) + i32(-1)), (9, text(root)),
                         (4, text(path()) + bytes([r.randrange(2)])), (4, text(good()) + b"\0"), (104, text(root)), (503, text(path()) + i32(100)),
                         (106, text(good()) + i32(r.randrange(2))), (18, text(good()) + i32(3))])

    limit = [create("/zookeeper/quota" + root + it, value) for it, value in [("", ""), ("/zookeeper_stats", ""), ("/zookeeper_limits", "countHardLimit=5")]]
    calls = [request() for _ in range(80)]
    at = r.randrange(240)
    return [create(root)] + calls[:at] + limit * (at < 80) + calls[at:] + [(503, text(root) + i32(1000))]


def run(seed, is_pipelined):
    root, seen = "/" + os.urandom(8).hex(), []
    with socket.create_connection(("127.0.0.1", int(sys.argv[1])), 15) as link, link.makefile("rb") as stream:
        frame = lambda: stream.read(struct.unpack(">i", stream.read(4))[0])
        link.sendall(text(struct.pack(">iqiq", 0, 0, 40000, 0) + text(bytes(16)) + b"\0"))
        frame()
        calls = requests(seed, root) + [(-11, b"")]
        frames = [text(i32(xid + 1) + i32(code) + body) for xid, (code, body) in enumerate(calls)]
        is_pipelined and threading.Thread(target=link.sendall, args=(b"".join(frames),)).start()
        for (code, _), out in zip(calls, frames):
            is_pipelined or link.sendall(out)
            events = []
            while (reply := frame().replace(root.encode(), b"/R"))[:4] == i32(-1):
                events.append(reply[16:])
            body = reply[16:]  # Of a Stat, only the versions are alike.
            seen.append((code, reply[:4], reply[12:16], sorted(events), len(body), body[-36:-24] if code in (4, 5, 7) else body * (code != 14)))
    return seen


def work():
    while time.time() < end:
        seed = random.randrange(10**9)
        try:
            wrong = [pair for pair in zip(run(seed, False), run(seed, True)) if pair[0] != pair[1]]
        except Exception as failure:
            wrong = [failure]
        tally["BROKEN" if wrong else "same"] += 1
        if wrong and tally["BROKEN"] < 6:
            print(seed, str(wrong[:1])[:500], flush=True)


threads = [threading.Thread(target=work) for _ in range(4)]
[t.start() for t in threads], [t.join() for t in threads]
print(dict(tally))
sys.exit("BROKEN" in tally)
