"""Nodes on cores of their own, slow disks, loads and stock clients.

ZOOKEEPER=1 runs ZooKeeper on the same cores instead. KEEP names a folder for the logs."""
import collections, glob, os, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback, urllib.request

HERE = os.path.dirname(os.path.abspath(__file__))
ZOOKEEPER = os.environ.get("ZOOKEEPER") == "1"
BIN = os.path.abspath(sys.argv[1])
ROOT = os.path.dirname(os.path.dirname(BIN))
CORES = sorted(os.sched_getaffinity(0))
ORIGIN = time.time()
DIR = tempfile.mkdtemp(prefix="overload-")
STARTED = []


def now():
    return time.time() - ORIGIN


def say(*words):
    print("%6.1f" % now(), *words, flush=True)


def setting(name, usual):
    return type(usual)(os.environ.get(name, usual))


def sh(line, inside=()):
    return subprocess.run([*inside, "sh", "-ec", line], check=True, capture_output=True, text=True).stdout


def start(command, cores, **how):
    STARTED.append(subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *map(str, command)], **how))
    return STARTED[-1]


def java():
    found = [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*25*"))
    return next((home + "/bin/java" for home in found if os.path.exists(home + "/bin/java")), "java")


def jars(*folders):
    build = max(glob.glob(ROOT + "/dist/build-*"), key=os.path.getmtime)
    return ":".join("%s/%s/*" % (build, folder) for folder in folders)


def ticks(cores=CORES):
    rows = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in {"cpu%d" % c for c in cores}]
    return sum(sum(r) - r[3] - r[4] - r[7] for r in rows), sum(r[7] for r in rows), sum(map(sum, rows))


def cpu_since(before, cores=CORES):
    busy, steal, total = (a - b for a, b in zip(ticks(cores), before))
    return "busy %d%% steal %d%%" % (100 * busy / max(1, total), 100 * steal / max(1, total))


def word(address, letters):
    try:
        host, port = address.split(":")
        with socket.create_connection((host, int(port)), 3) as s:
            s.sendall(letters.encode())
            return s.makefile().read()
    except OSError:
        return ""


class Cluster:
    """Store nodes share their cores. Each server gets one list of cores. ZooKeeper's members get all of those."""

    def __init__(self, store_cores, server_cores, host="127.0.0.1", stores=3, heap="1500m", memory="2g", options=()):
        self.host, self.heap, self.memory, self.processes, self.cores = host, heap, memory, {}, {}
        self.options = [w for o in options for w in ("--set", o)]
        self.stores = [] if ZOOKEEPER else ["store-%d" % i for i in range(1, stores + 1)]
        self.servers = ["server-%d" % i for i in range(1, len(server_cores) + 1)]
        self.addresses = ["%s:%d" % (host, 2180 + i) for i in range(1, len(server_cores) + 1)]
        self.connect = ",".join(self.addresses)
        self.cores = {**{n: store_cores for n in self.stores}, **dict(zip(self.servers, server_cores))}
        if ZOOKEEPER:
            self.cores = {n: sorted({*cores, store_cores[i % len(store_cores)]}) for i, (n, cores) in enumerate(self.cores.items())}
        for node in self.cores:
            self.start(node)
        self.await_service()

    def start(self, node):
        no, env = int(node.split("-")[1]), dict(os.environ, HOME=DIR, XDG_STATE_HOME=DIR + "/state")
        common = ["--set", "store.nodes=" + ",".join("127.0.0.1:%d" % (2281 + i) for i in range(len(self.stores)))] * bool(self.stores) + ["--set", "cluster.allow-plaintext=true", *self.options]
        if ZOOKEEPER:
            home = "%s/%s" % (DIR, node)
            os.makedirs(home, exist_ok=True)
            open(home + "/myid", "w").write(str(no))
            members = "".join("server.%d=127.0.0.1:%d:%d\n" % (i, 2880 + i, 3880 + i) for i in range(1, len(self.servers) + 1))
            open(home + "/zoo.cfg", "w").write("tickTime=2000\ninitLimit=10\nsyncLimit=5\nmaxClientCnxns=0\nadmin.enableServer=false\nclientPortListenBacklog=4096\ndataDir=%s\nclientPort=%d\n%s" % (home, 2180 + no, members))
            open(home + "/logback.xml", "w").write('<configuration><root level="OFF"/></configuration>')
            command = [java(), "-Xmx" + self.heap, "-XX:+UseG1GC", "-Dlogback.configurationFile=%s/logback.xml" % home, "-cp", jars("chaos", "importer"), "org.apache.zookeeper.server.quorum.QuorumPeerMain", home + "/zoo.cfg"]
        elif node in self.stores:
            command = [BIN, "store", *common, "--address", "127.0.0.1:%d" % (2280 + no), "--dir", "%s/%s" % (DIR, node), "--set", "store.http-port=%d" % (7100 + no), "--set", "store.memory=" + self.memory]
            env.update(LD_PRELOAD=DIR + "/disk.so", DISK_DIR="%s/%s" % (DIR, node), DISK_CONTROL="%s/%s.disk" % (DIR, node))
            self.slow_disk(node, 0)
        else:
            env["SIGNALBOX_JAVA_OPTS"] = "-Xmx%s %s" % (self.heap, os.environ.get("JAVA_MORE", ""))
            command = [BIN, "server", *common, "--set", "server.host=" + self.host, "--set", "server.port=%d" % (2180 + no), "--set", "server.http-port=%d" % (7000 + no)]
        self.processes[node] = start(command, self.cores[node], env=env, stdout=open("%s/%s.log" % (DIR, node), "a"), stderr=subprocess.STDOUT)

    def slow_disk(self, node, millis):
        os.path.exists(DIR + "/disk.so") or sh("cc -O2 -shared -fPIC -o %s/disk.so %s/../breaking-the-new-start/disk.c" % (DIR, HERE))
        os.write(os.open("%s/%s.disk" % (DIR, node), os.O_WRONLY | os.O_CREAT), struct.pack("16i", *[millis] * 4, *[0] * 12))

    def await_service(self, seconds=120):
        end = now() + seconds
        while not all("Mode:" in word(a, "srvr") if ZOOKEEPER else self.metrics(n).get("signalbox_server_ready") for n, a in zip(self.servers, self.addresses)):
            assert now() < end and not self.dead(), "the cluster did not start"
            time.sleep(0.3)

    def kill(self, *nodes, how=signal.SIGKILL):
        [self.processes[n].send_signal(how) for n in nodes]
        [self.processes[n].wait() for n in nodes if how == signal.SIGKILL]

    def dead(self):
        return {n: p.returncode for n, p in self.processes.items() if p.poll() is not None}

    def metrics(self, node, seconds=3):
        port = (7100 if node in self.stores else 7000) + int(node.split("-")[1])
        for host in dict.fromkeys(["127.0.0.1", self.host]):
            try:
                text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://%s:%d/metrics" % (host, port), timeout=seconds).read().decode()
                return {l.rsplit(" ", 1)[0]: float(l.rsplit(" ", 1)[1]) for l in text.splitlines() if l and l[0] != "#"}
            except Exception:
                pass
        return {}

    def total(self, name):
        return [int(self.metrics(n).get(name, -1)) for n in self.servers]

    def rss(self):
        return {n: int(open("/proc/%d/statm" % p.pid).read().split()[1]) // 256 for n, p in self.processes.items() if p.poll() is None}

    def complaints(self, most=5):
        for node in self.processes:
            lines = [l.rstrip()[:240] for l in open("%s/%s.log" % (DIR, node), errors="replace") if (" ERROR " in l or " WARN " in l or "OutOfMemory" in l) and "low request" not in l]
            for line in lines[-most:]:
                print("   ", node, line, flush=True)


class Program:
    def __init__(self, command, cores):
        self.process = start(command, cores, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.lines, self.done = [], threading.Semaphore(0)
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        with open("%s/program-%d.log" % (DIR, self.process.pid), "w", 1) as log:
            for line in self.process.stdout:
                log.write(line), self.lines.append(line.strip())
                if line.startswith("DONE"):
                    self.done.release()

    def tell(self, line=None, seconds=150, wait=True):
        if line:
            self.process.stdin.write(line + "\n"), self.process.stdin.flush()
        assert not wait or self.done.acquire(timeout=seconds), self.lines[-3:]
        return self

    def rows(self, kind, name=None, since=0, until=1e9):
        rows = [l.split() for l in list(self.lines) if l.startswith(kind + " ")]
        return [w for w in rows if name in (None, w[1]) and since <= float(w[2]) < until]


class Crowd(Program):
    """The load in crowd/, which has the commands."""

    def __init__(self, cores, inside=(), verbose=False):
        program = os.environ.get("CROWD") or DIR + "/crowd"
        if not os.path.exists(program):
            subprocess.run(["go", "build", "-o", program, "."], cwd=HERE + "/crowd", check=True, env=dict(os.environ, HOME=os.environ.get("HOME", DIR), GOFLAGS="-buildvcs=false"))
        super().__init__([*inside, program, "-origin", ORIGIN, "-v=%s" % verbose], cores)

    def sums(self, name, since=0, until=1e9):
        sums = collections.Counter()
        for w in self.rows("SEC", name, since, until):
            sums.update(dict(zip(w[3::2], map(int, w[4::2])), seconds=1))
        return sums

    def summary(self, name, since=0, until=1e9):
        s, rows = self.sums(name, since, until), self.rows("SEC", name, since, until)
        if not rows:
            return name + ": nothing"
        rates = " ".join("%s %d/s" % (k, s[k] / s["seconds"]) for k in ("offered", "done", "events", "lists") if s[k] or k == "done")
        counts = " ".join("%s %d" % (k, s[k]) for k in ("lost", "refused", "late", "left", "hungup", "unwelcomed", "expired", "gaveup", "wrong") if s[k])
        return "%s: %s %s %s" % (name, rates, "conn %s p50 %s max %d" % (rows[-1][-5], rows[-1][-3], max(int(w[-1]) for w in rows)), counts)

    def last_seen(self, name, servers, dirs=100):
        """A time at which one of the group's ephemerals was still there, and how many are left now."""
        row = self.tell("census %s dirs=%d servers=%s" % (name, dirs, servers)).rows("LEFT", name)[-1]
        return float(row[2]), int(row[3])

    def lost(self, name=None, since=0):
        return [" ".join(w) for kind in ("EXPIRED", "GAVEUP") for w in self.rows(kind, name, since)]


class Witnesses(Program):
    """Stock Java clients."""

    def __init__(self, cores, servers, count, timeout, pause_ms, name="java", inside=(), watch=(), source="Auditor"):
        super().__init__([*inside, java(), "-Xmx400m", "-Xss256k", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", jars("chaos"), "%s/%s.java" % (HERE, source), servers, count, timeout, pause_ms, ORIGIN, name, *watch], cores)
        self.name, self.count = name, count

    def states(self, state, since=0):
        return [w for w in self.rows("STATE", since=since) if w[4] == state]

    def summary(self, since=0):
        slowest = max([float(w[4]) for w in self.rows("SLOW", since=since)], default=0)
        return "%s (%d): disconnected %d expired %d slowest %.1f wrong %d" % (self.name, self.count, len(self.states("Disconnected", since)), len(self.states("Expired", since)), slowest, len(self.rows("WRONG")))


def follow(seconds, *loads, step=5, more=lambda: ""):
    """Waits, and prints what the loads do. Each is a crowd with a group's name, or witnesses."""
    end = now() + seconds
    while now() < end - 0.01:
        began = now()
        time.sleep(min(step, end - began))
        say(" || ".join(l[0].summary(l[1], began) if isinstance(l, tuple) else l.summary(began) for l in loads), more())


def main(shows):
    """Exits with 1 if the bug shows, 0 if not, and 2 if the run failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    status = 2
    try:
        status = 1 if shows() else 0
    except BaseException:
        traceback.print_exc()
    finally:
        [p.kill() for p in STARTED], [p.wait() for p in STARTED]
        if os.environ.get("KEEP"):
            os.makedirs(os.environ["KEEP"], exist_ok=True)
            [shutil.copy(f, os.environ["KEEP"]) for f in glob.glob(DIR + "/*.log")]
        shutil.rmtree(DIR, ignore_errors=True)
        print(["The bug did not show.", "The bug showed.", "It could not run."][status], flush=True)
        os._exit(status)
