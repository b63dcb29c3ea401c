#!/usr/bin/env python3
"""One address fills a server's room for watches. Others borrow, and then close, move, reconnect or vanish. It needs the testers' lab.py."""
import resource
from lab import *

resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
LIVE, text = set(), lambda s: struct.pack(">i", len(s)) + s.encode()


class Session:
    def __init__(self, address, timeout=40000):
        self.address, self.timeout, self.id, self.password, self.zxid, self.paths, self.events = address, timeout, 0, bytes(16), 0, [], 0
        self.connect(1)

    def send(self, body):
        self.socket.sendall(struct.pack(">i", len(body)) + body)

    def read(self):
        return self.socket.recv(struct.unpack(">i", self.socket.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)

    def connect(self, server):
        self.socket = socket.create_connection(("127.0.0.1", 2180 + server), 30, (self.address, 0))
        self.socket.settimeout(None)
        self.send(struct.pack(">iqiqi16s?", 0, self.zxid, self.timeout, self.id, 16, self.password, False))
        self.id, _, self.password = struct.unpack(">qi16s", self.read()[8:36])
        if self.paths:
            assert self.call(101, struct.pack(">qii", self.zxid, 0, len(self.paths)) + b"".join(map(text, self.paths)) + bytes(4), -8) == 0
        LIVE.add(self)

    def call(self, op, body=b"", xid=1):
        self.send(struct.pack(">ii", xid, op) + body)
        while (head := struct.unpack(">iqi", self.read()[:16]))[0] != xid:
            self.events += head[0] == -1
        self.zxid = max(self.zxid, head[1])
        return head[2]

    def watch(self, count, chars=20):
        for _ in range(count):
            path = ("/%x-%d-" % (self.id, len(self.paths))).ljust(chars, "x")
            if self.call(3, text(path) + b"\1") != -101:
                break
            self.paths.append(path)
        return len(self.paths)

    def cut(self):
        LIVE.discard(self), self.socket.close()

    def close(self):
        self.call(-11), self.cut()


def ping():
    while True:
        for it in list(LIVE):
            try:
                it.send(struct.pack(">ii", -2, 11))
            except OSError:
                pass
        time.sleep(3)


def fill(address, chars, timeout=40000):
    got = []
    while (it := Session(address, timeout)).watch(1, chars):
        got.append(it)
    it.close()
    return got


def run():
    cluster = Cluster(CORES, [CORES[:1], CORES[1:2]], stores=1, heap=setting("HEAP", "96m"), memory="1g")
    threading.Thread(target=ping, daemon=True).start()
    used = lambda: round(cluster.metrics("server-1")["signalbox_watches_memory_used"], 4)
    while Session("127.0.0.2").watch(200, 1000) > 1:
        pass
    for chars in (900, 450, 270, 190, 150, 128, 20):
        fill("127.0.0.2", chars)
    say(len(LIVE), "sessions of one address use", used())
    modest = Session("127.0.0.3")
    say("another gets", modest.watch(20), "watches")
    counts = []
    for fate in ("close", "move", "reconnect", "vanish", "close"):
        got = fill("127.0.0.4", 440, 12000)
        counts.append(len(got))
        for it in got:
            it.cut() if fate != "close" else it.close()
            fate in ("move", "reconnect") and it.connect(2 if fate == "move" else 1)
        more = fill("127.0.0.4", 440, 12000)
        say(len(got), "borrow, and", fate, "| then", len(more), "more borrow | used", used())
        [it.close() for it in got + more if it in LIVE]
        time.sleep(0.5 if fate == "close" else 36)
    for server in (1, 2, 1, 1):
        modest.cut(), modest.connect(server)
    for path in modest.paths:
        modest.call(1, text(path) + struct.pack(">iii", 0, 1, 31) + text("world") + text("anyone") + bytes(4))
    say("after four reconnects it hears", modest.events, "of", len(modest.paths))
    cluster.complaints(2)
    return len(modest.paths) < 12 or modest.events != len(modest.paths) or min(counts) < 0.95 * max(counts)


main(run)
