#!/usr/bin/env python3
"""Stock clients watch through proxies that break and slow their links. Checks every frame against one writer's record.

    NODE_PATH=... ZOOKEEPER_CLASSPATH=... watches.py bin/signalbox [--seconds 60] [--lateness 1.5]

Give it a network of its own. Exits with 1 if a promise broke.
"""
import argparse, asyncio, base64, bisect, collections, hashlib, logging, os, pickle, random, shutil, struct, subprocess, sys, tempfile, time

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("signalbox", type=os.path.abspath)
p.add_argument("--seconds", type=int, default=60)
p.add_argument("--clients", default="go:6,go-long:6,node:8,node-long:2,java:3,java-long:1,kazoo:2", help="KIND:SESSIONS. With -one or -two, Go and Node.js watch so few znodes")
p.add_argument("--lateness", type=float, default=0.7, help="a link is slow for up to so many timeouts")
p.add_argument("--calm", type=float, default=3, help="most seconds from then until it breaks")
p.add_argument("--early", type=float, default=0, help="the share of links that break in their first second")
p.add_argument("--away", type=float, default=0, help="the proxies refuse links for so many seconds, between seconds in which they take them")
p.add_argument("--hot", action="store_true", help="writes only to the 40 hot znodes, and without a rest")
p.add_argument("--between", action="store_true", help="changes a znode just behind the reads of it that are ahead of a list, and seldom otherwise")
p.add_argument("--kills", action="store_true")
p.add_argument("--port", type=int, default=2181)
p.add_argument("--doctor", type=float, default=0, help="the share of events that the record loses")
p.add_argument("--record", help="a file for it")
a = p.parse_args()
T, HOT, LONG = 6, 40, 900
here, work = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp()
CREATED, DELETED, CHANGED, CHILDREN = 1, 2, 3, 4
text = lambda b: struct.pack(">i", len(b)) + b
acl = lambda scheme, who: struct.pack(">ii", 1, 31) + text(scheme) + text(who)
OPEN, SECRET = acl(b"world", b"anyone"), acl(b"digest", b"u:" + base64.b64encode(hashlib.sha1(b"u:p").digest()))
name = lambda i: f"/w/{'dc'[i % 4 == 0]}{i}{'x' * 400 * (i >= HOT)}"
changes, records, faulty = collections.defaultdict(list), collections.defaultdict(list), True


async def frame(reader):
    return await reader.readexactly(struct.unpack(">i", await reader.readexactly(4))[0])


def text_at(data, at):
    end = at + 4 + struct.unpack_from(">i", data, at)[0]
    return data[at + 4 : end].decode(), end


async def local(*words):
    await (await asyncio.create_subprocess_exec(a.signalbox, "local", *words, "--dir", work + "/c", stdout=subprocess.DEVNULL)).wait()


class Writer:
    there, xid, turn = set(), 0, asyncio.Lock()

    async def open(self, server):
        self.reader, self.writer = await asyncio.open_connection(*server)
        await self.ask(struct.pack(">iqiq", 0, 0, 40000, 0) + text(bytes(16)) + b"\0")
        await self.ask(struct.pack(">iii", -4, 100, 0) + text(b"digest") + text(b"u:p"))

    async def ask(self, data):
        self.writer.write(text(data))
        return await frame(self.reader)

    async def write(self, kind, path, rights=OPEN):
        op, rest = {CREATED: (1, text(b"") + rights + bytes(4)), DELETED: (2, b"\xff" * 4), CHANGED: (5, text(b"x") + b"\xff" * 4)}[kind]
        self.xid += 1
        _, zxid, error = struct.unpack_from(">iqi", await self.ask(struct.pack(">ii", self.xid, op) + text(path.encode()) + rest))
        assert not error, error
        changes[path].append((zxid, kind))
        if kind != CHANGED:
            changes[path.rsplit("/", 1)[0]].append((zxid, CHILDREN))
            self.there ^= {path}

    async def change(self, i):
        await asyncio.shield(self.change_in_turn(i))

    async def change_in_turn(self, i):
        async with self.turn:
            await self.change_now(i)

    async def change_now(self, i):
        path, rights = name(i), SECRET if i % 3 == 0 else OPEN
        if path not in self.there:
            await self.write(CREATED, path, rights)
        elif path + "/k" in self.there:
            await self.write(DELETED, path + "/k")
        elif random.random() < 0.4:
            await self.write(DELETED, path)
        else:
            await (self.write(CHANGED, path) if i % 4 else self.write(CREATED, path + "/k", rights))


async def relay(kind, from_client, to_client):
    """A link ends with a half-close, so the client has had just what is recorded."""
    calls, record, deaf, began, to_server = {}, None, False, time.time(), None
    slow_until = began + (random.uniform(0, a.lateness * T) if faulty and random.random() < 0.6 else 0)
    pace = random.choice([0.002, 0.02, 0.1])

    async def up():
        listed = False
        while True:
            data = await frame(from_client)
            xid, op = struct.unpack_from(">ii", data)
            if time.time() < slow_until:
                await asyncio.sleep(min(1, pace + len(data) / 2e5))
            if op in (3, 4, 8, 12, 106):
                calls[xid] = op, text_at(data, 8)[0], data[-1]
            if op in (11, 100, 101, 105):
                record.append((time.time(), {11: "ping", 100: "login"}.get(op, "list"), len(data), struct.unpack_from(">q", data, 8)[0] if op > 100 else 0))
            to_server.write(text(data))
            listed |= op in (101, 105)
            if a.between and faulty and not listed and op in (3, 4, 8, 12) and time.time() < began + 1:
                await asyncio.sleep(0.01)
                random.random() < 0.3 and await writer.change(int(text_at(data, 8)[0][4:].rstrip("x")))
                await asyncio.sleep(0.01)

    async def down():
        while data := await frame(from_server):
            if deaf:
                continue
            xid, zxid, error = struct.unpack_from(">iqi", data)
            if xid == -1 and random.random() >= a.doctor:
                record.append((time.time(), "event", zxid, struct.unpack_from(">i", data, 16)[0], text_at(data, 24)[0]))
            elif xid in calls:
                record.append((time.time(), "reply", zxid, error, *calls.pop(xid)))
            to_client.write(text(data))

    async def cut():
        nonlocal deaf
        await asyncio.sleep(random.uniform(0, 1) if random.random() < a.early else slow_until - began + random.uniform(0.05, a.calm))
        deaf = faulty
        await asyncio.sleep(random.choice([0, 0, 0.1, 0.6]) if faulty else 1e6)

    try:
        hello = await frame(from_client)
        await asyncio.sleep(random.choice([0, 0.1, 0.4]))
        from_server, to_server = await asyncio.open_connection(*random.choice(servers[:2]))
        to_server.write(text(hello))
        answer = await frame(from_server)
        timeout, session = struct.unpack_from(">iq", answer, 4)
        record = records[kind, session if timeout > 0 else struct.unpack_from(">q", hello, 16)[0]]
        record.append((time.time(), "connect" if timeout > 0 else "expired", struct.unpack_from(">q", hello, 4)[0]))
        to_client.write(text(answer))
        done, rest = await asyncio.wait([asyncio.create_task(it()) for it in (up, down, cut)], return_when=asyncio.FIRST_COMPLETED)
        [t.cancel() for t in rest]
        if [t for t in done if t.exception() and t.get_coro().__name__ == "up"]:
            record.append((time.time(), "hung up"))
        to_client.write_eof()
        to_server.close()
        await from_client.read()
    except (OSError, EOFError):
        pass
    to_server and to_server.close()
    to_client.close()


async def listen(kind, port):
    while True:
        proxy = await asyncio.start_server(lambda r, w: relay(kind, r, w), "127.0.0.1", port)
        await asyncio.sleep(1)
        await asyncio.sleep(0 if a.away and faulty else 1e6)
        proxy.close()
        await asyncio.sleep(a.away)


def check(kind, record, counts, complain):
    held, replied, told, subtree, every = {}, 0, set(), None, sorted((z, k, path) for path, it in changes.items() for z, k in it if k != CHILDREN)

    def owed(watch, zxid):
        later = changes[watch[1]][bisect.bisect(changes[watch[1]], (zxid, 9)) :]
        return next((it for it in later if (it[1] in (DELETED, CHILDREN) if watch[0] == "child" else it[1] != CHILDREN)), (2**63, 0))

    for at, (_, what, *rest) in enumerate(record):
        counts[what] += 1
        if what == "hung up" and at + 1 < len(record):
            return  # It may not have read all that was recorded.
        if what == "connect" and kind == "kazoo":
            held = {}
        elif what == "event":
            zxid, sort, path = rest
            hit = [w for w in (("data", path), ("child", path)) if w in held and (sort in (DELETED, CHILDREN) if w[0] == "child" else sort != CHILDREN)]
            persistent = subtree is not None and sort != CHILDREN
            told.add((zxid, sort, path))
            if (zxid, sort) not in changes[path]:
                complain("invented", at, path)
            elif not hit and not persistent:
                counts["spare"] += 1
                kind.startswith("node") or complain("repeated", at, path)
            elif zxid <= replied:
                complain("behind a reply", at, path)
            for watch in hit:
                first = held.pop(watch)
                if first != (zxid, sort) and not (persistent and zxid < first[0]):
                    complain("early" if zxid < first[0] else "not the first change", at, path)
        elif what == "reply":
            zxid, error, op, path, flag = rest
            if zxid < replied:
                complain("zxid fell", at, path)
            replied = max(replied, zxid)
            for watch in [w for w, first in held.items() if first[0] <= zxid]:
                complain("passed by a reply", at, watch[1])
                held[watch] = (2**63 - 1, 0)
            while subtree is not None and subtree < len(every) and every[subtree][0] <= zxid:
                counts["persistent"] += 1
                every[subtree] in told or complain("persistent event missed", at, every[subtree][2])
                subtree += 1
            watch = ("child" if op in (8, 12) else "data", path)
            if op == 106 and not error and subtree is None:
                subtree = bisect.bisect(every, (zxid, 9))
            elif op != 106 and flag and (not error or (op, error) == (3, -101)) and watch not in held:
                held[watch] = owed(watch, zxid)
    for watch, first in held.items():
        if first[0] < 2**63 and not any(it[1] == "expired" for it in record):
            complain("LOST", len(record) - 1, watch[1])


async def main():
    global servers, faulty
    await local("up", "--stores", "1", "--servers", "3", "--port", str(a.port), "--set", "server.loops=1")
    servers = [it.split(":") for it in open(work + "/c/connect").read().strip().split(",")]
    await writer.open(servers[2])
    await writer.write(CREATED, "/w")
    for i in range(HOT + LONG):
        await writer.change(i)
    for kind, count in (it.split(":") for it in a.clients.split(",")):
        port = a.port + 200 + len(clients)
        proxies.append(asyncio.create_task(listen(kind, port)))
        program = {"go": [work + "/watcher"], "node": ["node", "--no-deprecation", here + "/watcher.js"], "kazoo": ["/usr/bin/python3", here + "/watcher.py"],
                   "java": ["java", "-cp", os.environ["ZOOKEEPER_CLASSPATH"], here + "/Watching.java"]}[kind.split("-")[0]]
        clients.append(subprocess.Popen([*program, f"127.0.0.1:{port}", count, str(1 if "one" in kind else 2 if "two" in kind else HOT + LONG * ("long" in kind))], stderr=open(f"{work}/{kind}.log", "w")))

    async def kills():
        while await asyncio.sleep(5) or a.kills and faulty:
            node = random.choice(["server-1", "server-2"])
            await local("kill", node)
            await local("start", node)

    killer, end = asyncio.create_task(kills()), time.time() + a.seconds
    while time.time() < end:
        await writer.change(random.randrange(HOT) if a.hot or random.random() < 0.5 else random.randrange(HOT + LONG))
        await asyncio.sleep(0.05 if a.between else 0 if a.hot else 0.008)
    faulty = False
    await asyncio.sleep((a.lateness + 1.5) * T)
    await killer
    a.record and pickle.dump((dict(changes), dict(records)), open(a.record, "wb"))
    counts, broken = collections.defaultdict(collections.Counter), collections.Counter()
    for (kind, session), record in records.items():
        def complain(what, at, path):
            broken[kind, what] += 1
            if broken[kind, what] <= 3:
                print(kind, session, "frame", at, what, path.rstrip("x")[:12], "protected" * (int(path[4:].split("x")[0].split("/")[0]) % 3 == 0))
        check(kind, record, counts[kind], complain)
    [print(kind, dict(it)) for kind, it in sorted(counts.items())]
    print("broken:", dict(broken), "clients that ended:", [c.args for c in clients if c.poll() is not None])
    for node in ("server-1", "server-2", "server-3"):
        print(*[line[:300] for line in open(f"{work}/c/{node}.log") if " ERROR " in line or "Exception" in line][:3], end="")
    return bool(broken)


clients, proxies, writer = [], [], Writer()
logging.disable()  # Of the links that are open at the end.
os.environ.update(SIGNALBOX_JAVA_OPTS="-Xmx900m", GO111MODULE="off", GOPATH="/usr/share/gocode")
try:
    subprocess.run(["go", "build", "-o", work + "/watcher", here + "/watcher.go"], check=True)
    sys.exit(asyncio.new_event_loop().run_until_complete(main()))
finally:
    [c.kill() for c in clients]
    subprocess.run([a.signalbox, "local", "down", "--dir", work + "/c"], capture_output=True)
    shutil.rmtree(work)
