#!/usr/bin/env python3
"""Records clients while nodes fail, and checks the record. Exits with 0 if all held, 1 if not, 2 if it could not run."""
import argparse, glob, os, random, shlex, shutil, subprocess, sys, threading, time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, SIGUSR1
from cluster import Cluster, own_network, say
import more
from rig import cpu_since, own_namespaces, ticks

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("signalbox")
p.add_argument("--keep", type=os.path.abspath, help="a new folder for the record and the logs")
p.add_argument("--seconds", type=int, default=120)
p.add_argument("--seed", type=int, default=random.randrange(10**6))
p.add_argument("--stores", type=int, default=3)
p.add_argument("--servers", type=int, default=3)
p.add_argument("--up", default="", help="more options of 'local up'")
p.add_argument("--load", default="", help="options of the recorder")
p.add_argument("--check", default="", help="options of the checker")
p.add_argument("--bench", action="append", default=[], help="such as 'storm --sessions 3000'; it goes through a recording tap")
p.add_argument("--faults", default="kill,stop,pause,blink,cut,cut-in,cut-out,slow-link,lose,slow-disk,wipe,old-disk,crash-store",
               help="also replace, copies, stutter, move, reboot-store, rebalance, and with nftables net-clients, net-nodes and net-reset")
p.add_argument("--lanes", default="server,store", help="faults run side by side in these: server, store, any")
p.add_argument("--calm", type=float, default=4, help="mean seconds between a lane's faults")
p.add_argument("--longest", type=float, default=10, help="seconds that a fault lasts at most")
p.add_argument("--script", help="in place of random faults: 'SECOND VERB NODE...;...' with verbs of 'local'")
p.add_argument("--old", help="bin/signalbox of the last release: the cluster begins with it, and is upgraded and confirmed under the load")
p.add_argument("--rack", default="", help="seconds at which a rack is lost, with commas between")
p.add_argument("--combined", action="store_true")
p.add_argument("--fdb", type=int, default=0, help="so many FoundationDB processes, and the lane 'fdb'")
p.add_argument("--ballast", type=int, default=0, help="megabytes that are rewritten all along, and read back at the end")
p.add_argument("--beside", action="append", default=[], help="a command that gets the connect string in $CONNECT, and SIGTERM at the end")
a = p.parse_args()
own_namespaces()
os.environ["OWN_NETWORK"] = os.environ.get("OWN_SPACES", "")
own_network()
if os.environ.get("SMALL_BUFFERS"):  # so that a client which stops reading is soon behind in its server
    [open("/proc/sys/net/ipv4/tcp_%smem" % it, "w").write("4096 16384 32768") for it in "rw"]
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
taken, lock = set(), threading.Lock()


def net_fault(c, r, kind, node, span):
    """Real packets are lost, on one of the node's ports: that for clients (net-clients), or that for other nodes."""
    assert os.environ.get("OWN_NETWORK"), "these faults need a network of their own"
    lines = subprocess.run("ss -Hltnp".split(), capture_output=True, text=True).stdout.splitlines()
    ports = [int(l.split()[3].rsplit(":", 1)[1]) for l in lines if "pid=%s," % c.pid(node) in l]
    if not ports:
        return
    port = min(ports) if node in c.stores or kind == "net-clients" or r.random() < 0.5 else max(ports)
    ways = r.choice([["dport"], ["sport"], ["dport", "sport"]])
    verdict = r.choice(["drop", "drop", "numgen random mod 100 < %d drop" % r.choice([5, 20, 40])])
    if kind == "net-reset":
        verdict = "numgen random mod 1000 < %d reject with tcp reset" % r.choice([2, 20, 200])
    table = node.replace("-", "")
    rules = "".join("tcp %s %d %s;" % (way, port, verdict) for way in ways)
    subprocess.run(["nft", "table ip %s { chain c { type filter hook input priority 0; %s }; }" % (table, rules)], check=True)
    say(kind, node, rules)
    time.sleep(span)
    subprocess.run(["nft", "delete table ip " + table], check=True)
    say("heal", node)


def fault(c, r, kind, node):
    span = r.uniform(0.2, a.longest)
    if kind in ("kill", "wipe", "old-disk"):
        if kind == "old-disk":
            c.signal(node, SIGSTOP)
            shutil.copytree(c.d + "/" + node, c.d + "/old-" + node)
            c.signal(node, SIGCONT)
            time.sleep(span)
        c.signal(node, SIGKILL)
        time.sleep(max(1, span / 2))
        if kind == "wipe":
            c.local("wipe", node)
        elif kind == "old-disk":
            shutil.rmtree(c.d + "/" + node)
            shutil.move(c.d + "/old-" + node, c.d + "/" + node)
        c.local("start", node)
    elif kind == "stop":
        say("stopping", node)
        c.local("stop", node)
        c.local("start", node)
    elif kind in ("pause", "blink"):
        for _ in range(1 if kind == "pause" else 6):
            c.signal(node, SIGSTOP)
            time.sleep(span if kind == "pause" else r.uniform(0.1, 1.5))
            c.signal(node, SIGCONT)
            time.sleep(r.uniform(0.02, 0.5))
    elif kind == "stutter":  # killed again and again while it starts or copies
        c.signal(node, SIGKILL)
        time.sleep(0.5)
        if r.random() < 0.6:
            c.local("wipe", node)
        for _ in range(3):
            start = threading.Thread(target=c.local, args=("start", node), kwargs={"quiet": True})
            start.start()
            time.sleep(r.uniform(1.5, 4.5))
            c.signal(node, SIGKILL)
            start.join()
            time.sleep(0.3)
        c.local("start", node)
    elif kind == "move":  # its files are copied to another machine, which has no crash mark
        assert os.environ.get("OWN_SPACES"), "this fault needs a /dev/shm of its own"
        c.local(r.choice(["stop", "kill"]), node)
        shutil.copytree(c.d + "/" + node, c.d + "/new-" + node)
        shutil.rmtree(c.d + "/" + node)
        shutil.move(c.d + "/new-" + node, c.d + "/" + node)
        [os.unlink(m) for m in glob.glob("/dev/shm/signalbox-*/*") if (c.d + "/" + node).encode() in open(m, "rb").read()]
        c.local("start", node)
    elif kind == "copies":
        copies.reverse()
        done = subprocess.run([c.bin, "copies", copies[0], "--dir", c.d], capture_output=True, text=True)
        say("copies", copies[0], done.returncode, done.stderr[-200:] if done.returncode else "")
    elif kind in ("crash-store", "reboot-store"):
        for n in c.stores:
            c.signal(n, SIGKILL)
        time.sleep(0.5)
        if kind == "reboot-store":
            assert os.environ.get("OWN_SPACES"), "this fault needs a /dev/shm of its own"
            shutil.rmtree("/dev/shm/signalbox-%d" % os.getuid())
        starts = [threading.Thread(target=c.local, args=("start", n)) for n in c.stores]
        [t.start() for t in starts], [t.join() for t in starts]
    elif kind == "replace":
        new = "store-%d" % (1 + max(int(n[6:]) for n in c.stores + gone))
        c.local("add", "store")
        c.stores.append(new)
        c.stores.remove(node), gone.append(node)
        c.local("remove", node)
    elif kind.startswith("net-"):
        net_fault(c, r, kind, node, span)
    elif kind == "rebalance":
        say("rebalance", subprocess.run(["timeout", "8", c.bin, "rebalance", "--dir", c.d], capture_output=True).returncode)
    else:
        c.local(*{"cut": ["cut", node], "cut-in": ["cut", node, "--direction", "incoming"],
                  "cut-out": ["cut", node, "--direction", "outgoing"],
                  "slow-link": ["slow-link", node, "--millis", str(r.choice([10, 30, 100, 300]))],
                  "lose": ["lose-packets", node, "--percent", str(r.choice([2, 5, 20]))],
                  "slow-disk": ["slow-disk", node, "--millis", str(r.choice([20, 70, 200]))]}[kind])
        time.sleep(span)
        c.local("heal", node)


def lane(c, r, nodes, end):
    while time.sleep(r.expovariate(1 / a.calm) % (3 * a.calm)) or time.time() < end:
        if nodes in ("fdb", "zone", "voters", "limit", "fill"):
            {"fdb": fdb and fdb.fault, "zone": more.lose_zone, "voters": more.change_voters, "limit": more.limit, "fill": more.fill}[nodes](c, r, a, fault)
            continue
        kind = r.choice(a.faults.split(","))
        with lock:
            free = [n for n in {"server": c.servers, "store": c.stores, "any": c.servers + c.stores}[nodes] if n not in taken]
            node = r.choice(free)
            if kind in ("slow-disk", "wipe", "old-disk", "crash-store", "reboot-store", "replace", "copies", "stutter", "move") and (node in c.servers or nodes == "any"):
                continue
            taken.add(node)
        fault(c, r, kind, node)
        taken.remove(node)


def upgrade(c, r):
    """Each node in turn, the first server twice. The servers lag or fail while the subscriptions move."""
    c.programs, c.bin = {n: c.bin for n in c.stores + c.servers}, os.path.abspath(a.signalbox)
    old = c.programs[c.servers[0]]
    steps = [(n, c.bin) for n in r.sample(c.stores + c.servers[1:], len(c.stores + c.servers) - 1)]
    for node, program in [(c.servers[0], c.bin)] + steps[:2] + [(c.servers[0], old)] + steps[2:] + [(c.servers[0], c.bin)]:
        c.local(r.choice(["stop", "kill"]), node)
        c.programs[node] = program
        c.local("start", node)
        time.sleep(2)
    slow = r.choice(c.servers)
    c.local("slow-link", slow, "--millis", str(r.choice([30, 100, 300])))
    for _ in range(5):
        done = subprocess.run([c.bin, "upgrade", "--confirm", "--dir", c.d], capture_output=True, text=True)
        say("confirm", done.returncode, (done.stdout + done.stderr)[-150:].strip())
        if done.returncode == 0:
            break
    for node in r.sample(c.servers, len(c.servers)):
        fault(c, r, r.choice(["blink", "pause", "net-reset", "kill"]), node)
    c.local("heal", slow)
    say("moved by", [n for n in c.servers if "format of 0.6" in open("%s/%s.log" % (c.d, n)).read()])


def lose_rack(c, r, recorder, at):
    """Each server in turn is paused for a moment while the rack's sessions fall due."""
    time.sleep(at)
    recorder.send_signal(SIGUSR1)
    say("a rack is lost")
    timeout = min(map(int, a.load.split("-timeouts ")[1].split()[0].split(",")))
    time.sleep(timeout * 2 / 3 + r.uniform(0, 1.5 + timeout / 3))
    fault(c, r, r.choice(a.faults.split(",")), r.choice(c.servers))


gone, copies = [], ["3", "5"]
fdb = a.fdb and more.Fdb(a.keep, a.fdb)
up = shlex.split(a.up) + ["--combined"] * a.combined + (fdb.options if fdb else [])
with Cluster(a.old or a.signalbox, 0 if fdb else a.stores, 0 if a.combined else a.servers, up, a.keep) as c:
    ballast = a.ballast and more.Ballast(c, a.ballast)
    os.environ["CONNECT"] = c.connect
    beside = [c.spawn("beside-%d" % i, "sh", "-c", "exec " + it) for i, it in enumerate(a.beside)]
    say("seed", a.seed, *sys.argv[2:])
    history = c.recorder()
    recorder = c.spawn("recorder", history, "record", c.dir + "/record", "-connect", c.connect, "-alone=%s" % (not a.bench and not a.ballast and not a.beside), *shlex.split(a.load))
    tap = a.bench and c.spawn("tap", history, "tap", c.dir + "/tapped", "-connect", c.connect)
    benches = []
    for words in map(shlex.split, a.bench):
        to = ",".join("127.0.0.1:%d" % (int(x.split(":")[1]) + 1000) for x in c.addresses) if words[0] == "storm" else c.connect
        benches.append(c.spawn(words[0], c.bin, "bench", *words, "--connect", to, "--seconds", str(a.seconds)))
    time.sleep(20 if a.bench else 6)
    began, lanes, cpu = time.time(), [], ticks()
    if a.old:
        upgrade(c, random.Random(a.seed))
        began = time.time()
    if a.rack:
        for i, at in enumerate(a.rack.split(",")):
            lanes.append(threading.Thread(target=lose_rack, args=(c, random.Random(a.seed + i), recorder, float(at))))
            lanes[-1].start()
    elif a.script:
        for step in a.script.split(";"):
            words = step.split()
            time.sleep(max(0, began + float(words[0]) - time.time()))
            lanes.append(threading.Thread(target=c.local, args=words[1:]))
            lanes[-1].start()
    elif a.faults:
        for i, nodes in enumerate(a.lanes.split(",")):
            lanes.append(threading.Thread(target=lane, args=(c, random.Random(a.seed * 10 + i), nodes, began + a.seconds - 12)))
            lanes[-1].start()
    [t.join() for t in lanes]
    time.sleep(max(5, began + a.seconds - time.time()))
    say(cpu_since(cpu))
    dead = [n for n in c.stores + c.servers if not c.pid(n)]
    status = c.status()
    say("status", status.returncode, "nodes that stopped by themselves:", dead, status.stdout if status.returncode else "")
    [it.send_signal(SIGTERM) for it in beside + [recorder]]
    wrong = ballast and ballast.finish()
    wrong = any([it.wait() for it in beside]) or wrong
    recorder.wait()
    for b in benches:
        try:
            say("bench ended with", b.wait(30))
        except subprocess.TimeoutExpired:
            say("bench had not ended")
    if tap:
        tap.send_signal(SIGTERM), tap.wait()
    for n in c.stores + c.servers:
        c.signal(n, SIGKILL, quiet=True)
    codes = [subprocess.run([history, "check", c.dir + "/" + f, *a.check.split()]).returncode for f in ["record"] + ["tapped"] * any("storm" in b for b in a.bench)]
    sys.exit(max(codes + [1] * bool(dead or wrong)))
