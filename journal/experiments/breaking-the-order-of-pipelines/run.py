#!/usr/bin/env python3
"""Runs load.go against a local cluster. Give it a network of its own. Exits with 1 if a promise broke.

    run.py bin/signalbox --random 120 [--old OLD/bin/signalbox] [--load='-depth 50']
    run.py bin/signalbox --phases 'warm 30;calm 15;link:150 5;same 60;heal 15' --load='-even -spare-last'
"""
import argparse, os, random, shlex, shutil, subprocess, sys, tempfile, threading, time, urllib.request
from signal import SIGCONT, SIGSTOP

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("signalbox", type=os.path.abspath)
p.add_argument("--old", type=os.path.abspath, help="runs the store, and at random the servers")
p.add_argument("--up", default="--stores 1 --servers 4 --set server.loops=1")
p.add_argument("--load", default="")
p.add_argument("--random", type=int, default=0, help="seconds of random faults")
p.add_argument("--faults", default="kill,stop,pause,link:30,link:150,link:600,lose:5,core:8,pauses:200:700")
p.add_argument("--store-faults", default="pause,link:20,disk:20,disk:60,pauses:300:1000")
p.add_argument("--phases", default="", help="faults of the last server, or FAULT@NODE, each with its seconds")
p.add_argument("--logs", help="a folder for them")
a = p.parse_args()
work, cores = tempfile.mkdtemp(), sorted(os.sched_getaffinity(0))
os.environ.update(SIGNALBOX_JAVA_OPTS="-Xmx900m")
here = os.path.dirname(os.path.abspath(__file__))
subprocess.run(["go", "build", "-o", work + "/load", "load.go", "check.go"], cwd=here, check=True)
if "core:" in a.phases:  # The starved server has the last core, and nobody else does.
    os.sched_setaffinity(0, cores[:-1])


def local(*words, program=a.signalbox):
    done = subprocess.run([program, "local", *words, "--dir", work + "/c"], capture_output=True, text=True)
    if done.returncode:
        print("FAILED", words, done.stderr[-300:], flush=True)


def pid(node):
    return int(open(f"{work}/c/run/{node}.pid").read().split()[0])


def counts(*names):
    rows = []
    for node in servers:
        try:
            port = [w.split("=")[-1] for w in open(f"/proc/{pid(node)}/cmdline").read().split("\0") if "http-port" in w][0]
            text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/metrics", timeout=3).read()
            rows += [line.split() for line in text.decode().splitlines()]
        except (OSError, IndexError):
            pass
    return {n: int(sum(float(r[1]) for r in rows if r and r[0] == f"signalbox_{n}_total")) for n in names}


def turns():
    logs = [open(f"{work}/c/{node}.log", errors="replace").read() for node in servers]
    return "out/in " + " ".join(f"{log.count('leaves contended')}/{log.count('share of contended')}" for log in logs)


def ticks():
    rows = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in {f"cpu{c}" for c in os.sched_getaffinity(0)}]
    return sum(r[3] + r[4] for r in rows), sum(r[7] for r in rows), sum(map(sum, rows))


def fault(name, node, over):
    """Lasts until the event is set."""
    kind, *n = name.split(":")
    if kind in ("kill", "stop"):
        local(kind, node)
        over.wait(3)
        local("start", node, program=random.choice([a.signalbox, a.old or a.signalbox]))
    elif kind in ("pause", "pauses"):
        while not over.is_set():
            os.kill(pid(node), SIGSTOP)
            over.wait(int(n[0]) / 1000 if n else random.uniform(0.5, 7))
            os.kill(pid(node), SIGCONT)
            over.wait((int(n[1]) - int(n[0])) / 1000 if n else None)
    elif kind == "stalls":  # All servers stop together, twice.
        for signal, seconds in [(SIGSTOP, int(n[0]) / 1000), (SIGCONT, 2)] * 2:
            [os.kill(pid(server), signal) for server in servers]
            time.sleep(seconds)
    elif kind == "core":
        pin = lambda to: subprocess.run(["taskset", "-apc", ",".join(map(str, to)), str(pid(node))], capture_output=True)
        pin(cores[-1:])
        spinners = [subprocess.Popen(["taskset", "-c", str(cores[-1]), "sh", "-c", "while :; do :; done"], start_new_session=True) for _ in range(int(n[0]))]
        over.wait()
        [(s.kill(), s.wait()) for s in spinners]
        pin(os.sched_getaffinity(0))
    elif kind in ("link", "lose", "disk", "cut"):
        local(*{"link": ["slow-link", node, "--millis"], "lose": ["lose-packets", node, "--percent"], "disk": ["slow-disk", node, "--millis"], "cut": ["cut", node]}[kind], *n)
        over.wait()
        local("heal", node)


def begin(name, node):
    over = threading.Event()
    thread = threading.Thread(target=fault, args=(name, node, over))
    thread.start()
    return lambda: (over.set(), thread.join())


def lane(nodes, kinds, end):
    while time.sleep(random.uniform(0, 3)) or time.time() < end:
        name, node = random.choice(kinds.split(",")), random.choice(nodes)
        print(time.strftime("%T"), name, node, flush=True)
        finish = begin(name, node)
        time.sleep(random.uniform(2, 9))
        finish()


def mark(name, seconds):
    before = ticks()
    time.sleep(seconds)
    idle, stolen, total = (x - y for x, y in zip(ticks(), before))
    print(f"{time.strftime('%T')} {name:16} idle {100 * idle // total}% steal {100 * stolen // total}% {turns()}", file=load.stdin, flush=True)


status, nodes, load = 2, [], None
try:
    local("up", *shlex.split(a.up), program=a.old or a.signalbox)
    connect = open(work + "/c/connect").read().strip()
    nodes = sorted(f[:-4] for f in os.listdir(work + "/c/run") if f.endswith(".pid"))
    servers, stores = ([n for n in nodes if n.startswith(kind)] for kind in ("server", "store"))
    for node in servers[::2] if a.old else []:
        local("stop", node), local("start", node)
    tls = ["-tls", [d for d, _, files in os.walk(work + "/c/tls") if "keystore.pem" in files][0]] if "--tls" in a.up else []
    load = subprocess.Popen([work + "/load", "-connect", connect, *tls, *shlex.split(a.load)], stdin=subprocess.PIPE, text=True)
    if a.random:
        mark("warm", 8)
        end = time.time() + a.random
        lanes = [threading.Thread(target=lane, args=(*it, end)) for it in [(servers[:2], a.faults), (servers[2:], a.faults), (stores, a.store_faults)]]
        [t.start() for t in lanes]
        while any(t.is_alive() for t in lanes):
            mark("", 15)
    ends = []
    for name, seconds in map(str.split, filter(None, a.phases.split(";"))):
        while name == "heal" and ends:
            ends.pop()()
        ends.append(begin(*(name + "@" + servers[-1]).split("@")[:2]))
        mark(name, float(seconds))
    [finish() for finish in ends]
    print(counts("batches_forwarded", "batches_abandoned", "replies_recovered", "replies_forgotten"), flush=True)
    load.stdin.close()
    status = load.wait()
    for node in nodes:
        errors = [line[:300] for line in open(f"{work}/c/{node}.log", errors="replace") if " ERROR " in line or "Exception" in line]
        if errors or not os.path.exists(f"/proc/{pid(node)}"):
            print(node, "has stopped, or logged", errors[:3])
finally:
    load and load.kill()
    local("down")
    if a.logs:
        os.makedirs(a.logs, exist_ok=True)
        [shutil.copy(f"{work}/c/{node}.log", a.logs) for node in nodes]
    shutil.rmtree(work)
sys.exit(status)
