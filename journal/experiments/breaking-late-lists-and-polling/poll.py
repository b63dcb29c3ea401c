#!/usr/bin/env python3
"""Prints the clients' waits and the nodes' CPU, at light loads and beside neighbours. Give it cores of its own.

    poll.py bin/signalbox [--cores 1] [--java=-XX:ActiveProcessorCount=2] [--phases 'idle 5;get 5;get+spin:2 5']

A phase is idle, get, set, get:RATE[:CLIENTS], set:RATE[:CLIENTS] or expiry, then perhaps +spin:N or +bursts:N:ON_MS:PERIOD_MS.
"""
import argparse, os, random, shutil, socket, struct, subprocess, sys, tempfile, time

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("signalbox", type=os.path.abspath)
p.add_argument("--up", default="--stores 1 --servers 1")
p.add_argument("--cores", type=int, help="for the cluster")
p.add_argument("--java", default="")
p.add_argument("--phases", default="set 12;get 8;idle 4;get:100 4;get:1200 4;set:100 4;set:500 4;get 4;set 4;idle 2;get+spin:2 4;idle 2;get+bursts:5:200:1000 5;idle 2;set+bursts:5:200:1000 5;idle 3")
a = p.parse_args()
work, cores = tempfile.mkdtemp(), sorted(os.sched_getaffinity(0))
os.environ.update(SIGNALBOX_JAVA_OPTS="-Xmx900m " + a.java)
text = lambda b: struct.pack(">i", len(b)) + b
BURSTS = "import sys,time\non,of=(int(w)/1000 for w in sys.argv[1:])\nwhile 1:\n t=time.time()%of\n if t>on: time.sleep(of-t)"


class Client:
    def __init__(self, timeout=40000):
        host, port = random.choice(open(work + "/c/connect").read().strip().split(",")).split(":")
        self.socket = socket.create_connection((host, int(port)), 20)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.xid = self.socket.makefile("rb"), 0
        self.ask(struct.pack(">iqiq", 0, 0, timeout, 0) + text(bytes(16)) + b"\0")

    def ask(self, frame):
        self.socket.sendall(text(frame))
        return self.input.read(struct.unpack(">i", self.input.read(4))[0])

    def call(self, op, path, rest):
        self.xid += 1
        reply = self.ask(struct.pack(">ii", self.xid, op) + text(path) + rest)
        return struct.unpack(">iqi", reply[:16])[2]

    def create(self, path, flags):
        assert not self.call(1, path, text(b"") + struct.pack(">ii", 1, 31) + text(b"world") + text(b"anyone") + struct.pack(">i", flags))


def ticks():
    rows = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in {f"cpu{c}" for c in cores}]
    own = [sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()[11:13])) for pid in pids]
    return [sum(r[3] + r[4] for r in rows), sum(r[7] for r in rows), sum(map(sum, rows)), *own]


def phase(name, seconds):
    (kind, *rate), (beside, *n) = (w.split(":") for w in (name + "+").split("+")[:2])
    others = [subprocess.Popen([sys.executable, "-c", BURSTS, *(n[1:] or ["9", "9"])], start_new_session=True) for _ in range(int(n[0]) if n else 0)]
    crowd = [Client() for _ in range(int(rate[1]) if rate[1:] else 1)]
    before, began, waits, note = ticks(), time.time(), [], ""
    try:
        if kind == "expiry":
            silent = Client(4000)
            silent.create(b"/e", 1)
            since = time.time()
        while time.time() - began < seconds:
            if kind == "idle":
                time.sleep(seconds)
                continue
            if rate:
                time.sleep(max(0, began + len(waits) / int(rate[0]) - time.time()))
            client, sent = random.choice(crowd), time.perf_counter()
            if kind == "expiry":
                if client.call(3, b"/e", b"\0") and not note:
                    note = f"gone after {time.time() - since:.2f} s"
            else:
                assert not (client.call(4, b"/p", b"\0") if kind == "get" else client.call(5, b"/p", text(b"x") + struct.pack(">i", -1)))
            waits.append(1000 * (time.perf_counter() - sent))
    finally:
        [(o.kill(), o.wait()) for o in others]
    idle, stolen, total, *own = (x - y for x, y in zip(ticks(), before))
    waits = sorted(waits) or [0]
    print(f"{name:24} {len(waits) / seconds:6.0f}/s", *(f"p{q} {waits[int(q * (len(waits) - 1) / 100)]:6.2f}" for q in (50, 99, 99.9, 100)),
          f"idle {100 * idle // total:2}% steal {100 * stolen // total:2}% cores", *(f"{t / 100 / seconds:.2f}" for t in own), note, flush=True)


try:
    on = ",".join(map(str, cores[: a.cores]))
    subprocess.run(["taskset", "-c", on, a.signalbox, "local", "up", *a.up.split(), "--dir", work + "/c"], check=True, stdout=subprocess.DEVNULL)
    pids = [open(f"{work}/c/run/{f}").read().split()[0] for f in sorted(os.listdir(work + "/c/run")) if f.endswith(".pid")]
    Client().create(b"/p", 0)
    for name, seconds in map(str.split, a.phases.split(";")):
        phase(name, float(seconds))
finally:
    subprocess.run([a.signalbox, "local", "down", "--dir", work + "/c"], capture_output=True)
    shutil.rmtree(work)
