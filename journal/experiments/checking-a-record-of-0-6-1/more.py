"""More shapes for stress.py: FoundationDB, zones, changes of voters, and a large tree."""
import atexit, os, random, shutil, signal, socket, struct, subprocess, threading, time
from cluster import say


def together(jobs):
    threads = [threading.Thread(target=it) for it in jobs]
    [t.start() for t in threads], [t.join() for t in threads]


class Fdb:
    """Process N is at 127.0.3.N. Its own connections come from there too."""

    def __init__(self, folder, count):
        self.dir, self.count, self.processes = "/dev/shm/fdb", count, {}
        os.makedirs(self.dir)
        self.file = self.dir + "/cluster"
        open(self.file, "w").write("t:t@" + ",".join("127.0.3.%d:4500" % n for n in (1, 2, 3)))
        atexit.register(self.close)
        [self.start(n) for n in range(1, count + 1)]
        self.cli("configure new double ssd")
        threading.Thread(target=self.probe, daemon=True).start()
        library = os.path.dirname(shutil.which("fdbserver")) + "/../lib/libfdb_c.so"
        self.options = ["--foundationdb", self.file, "--set", "foundationdb.library=" + library]

    def cli(self, text):
        out = subprocess.run(["fdbcli", "-C", self.file, "--timeout", "20", "--exec", text], capture_output=True, text=True).stdout
        say("fdbcli", text, out.strip()[:100])

    def probe(self):
        """Tells FoundationDB's own outages from the servers'."""
        last = time.time()
        while not time.sleep(0.7):
            if subprocess.run(["fdbcli", "-C", self.file, "--timeout", "2", "--no-status", "--exec", "writemode on; set probe 1"], capture_output=True).returncode == 0:
                if time.time() > last + 3:
                    say("fdbcli could not write for %.1f s" % (time.time() - last))
                last = time.time()

    def start(self, n):
        self.processes[n] = subprocess.Popen(["fdbserver", "-C", self.file, "-p", "127.0.3.%d:4500" % n, "-d", "%s/%d" % (self.dir, n), "-L", self.dir,
            "--locality-zoneid", "z%d" % n, "--locality-machineid", "m%d" % n, "--cache-memory", "128MiB"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def close(self):
        [(it.kill(), it.wait()) for it in self.processes.values()]
        shutil.rmtree(self.dir, ignore_errors=True)

    def fault(self, c, r, a, _):
        n, span = r.randint(1, self.count), r.uniform(0.5, a.longest)
        kind = r.choice(os.environ.get("FDB_FAULTS", "kill kill kill-all pause blink cut cut-replies cut-servers reset coordinators").split())
        say("fdb", kind, n, round(span, 1))
        if kind.startswith("kill"):
            some = list(self.processes) if kind == "kill-all" else [n]
            [(self.processes[m].kill(), self.processes[m].wait()) for m in some]
            time.sleep(span / 3)
            [self.start(m) for m in some]
        elif kind in ("pause", "blink"):
            for _ in range(1 if kind == "pause" else 5):
                self.processes[n].send_signal(signal.SIGSTOP)
                time.sleep(span if kind == "pause" else r.uniform(0.1, 1.2))
                self.processes[n].send_signal(signal.SIGCONT)
                time.sleep(0.3)
        elif kind == "coordinators":
            self.cli("coordinators " + " ".join("127.0.3.%d:4500" % m for m in r.sample(list(self.processes), 3)))
        else:
            me = "127.0.3.%d" % n
            rules = {"cut": f"ip saddr {me} drop; ip daddr {me} drop", "cut-replies": f"ip saddr {me} drop",
                     "cut-servers": "ip saddr 127.0.3.0/24 ip daddr 127.0.0.1 drop",
                     "reset": "ip saddr 127.0.0.1 tcp dport 4500 numgen random mod 1000 < 10 reject with tcp reset"}[kind]
            subprocess.run(["nft", "table ip fdb { chain c { type filter hook input priority 0; %s; }; }" % rules], check=True)
            time.sleep(span)
            subprocess.run(["nft", "delete table ip fdb"], check=True)
        time.sleep(float(os.environ.get("FDB_CALM", 6)))
        for m, it in self.processes.items():
            if it.poll() is not None:
                self.start(m)


def field(it): return struct.pack(">i", len(it)) + it


class Wire:
    def __init__(self, address, patience=5):
        host, port = address.split(":")
        self.link = socket.create_connection((host, int(port)), patience)
        self.input = self.link.makefile("rb")
        self.link.sendall(field(struct.pack(">iqiq", 0, 0, 20000, 0) + field(bytes(16)) + b"\0"))
        self.frame()

    def frame(self):
        if len(head := self.input.read(4)) < 4 or len(body := self.input.read(size := struct.unpack(">i", head)[0])) < size:
            raise ConnectionError()
        return body

    def call(self, code, body):
        self.link.sendall(field(struct.pack(">ii", 1, code) + body))
        reply = self.frame()
        return struct.unpack_from(">i", reply, 12)[0], reply[16:]

    def create(self, path, data): return self.call(1, field(path) + field(data) + struct.pack(">ii", 1, 31) + field(b"world") + field(b"anyone") + bytes(4))[0]


def writes_within(c, seconds):
    began = time.time()
    while time.time() < began + seconds:
        try:
            if Wire(random.choice(c.addresses), 3).create(b"/probe%d" % time.time_ns(), b"") == 0:
                return round(time.time() - began, 1)
        except OSError:
            time.sleep(0.1)
    return "NEVER"


def lose_zone(c, r, a, fault):
    """Nodes were dealt out to three zones in turn."""
    z, kind = r.randrange(3), r.choice(["kill", "pause", "cut", "wipe", "cut-in", "cut-out"])
    if os.environ.get("REGIONS"):
        together([lambda i=i, n=n: c.local("slow-link", n, "--millis", str([15, 30, 40][i % 3]), quiet=True) for nodes in (c.stores, c.servers) for i, n in enumerate(nodes)])
        time.sleep(5)
    say("zone", z, kind)
    together([lambda n=n: fault(c, random.Random(z + int(time.time())), kind if n in c.stores or kind != "wipe" else "kill", n) for n in c.stores[z::3] + c.servers[z::3]])
    await_well(c)


def await_well(c):
    for _ in range(40):
        if (status := c.status()).returncode in (0, 5):
            return
        time.sleep(1)
    say("NOT WELL", status.stdout)


state = {"step": 0}


def change_voters(c, r, a, fault):
    """One node fails during the change. The moment that the command returns, so do as many as the store should then survive."""
    steps = os.environ.get("STEPS", "voters 5,voters 3,copies 5,copies 3,voters 3").split(",")
    words = steps[state["step"] % len(steps)].split()
    state["step"] += 1
    harm = threading.Thread(target=lambda: (time.sleep(r.uniform(0.8, 2.5)), fault(c, r, r.choice(["kill", "pause", "cut", "blink", "wipe", "cut-out", "stop"]), r.choice([c.leader() or c.stores[0]] + c.stores[:2] + c.stores))))
    command = subprocess.Popen([c.bin, *words, "--dir", c.d], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    harm.start()
    out = command.communicate()[0]
    say(*words, "exits", command.returncode, out.replace("\n", " | ")[-500:])
    harm.join()
    if "can survive the failure of any two" not in out:
        await_well(c)
    victims = r.sample(c.stores, 2 if words == ["copies", "5"] and command.returncode == 0 else 1)
    [c.signal(n, signal.SIGKILL) for n in victims]
    say("writes after", writes_within(c, 20))
    together([lambda n=n: (r.random() < 0.5 and c.local("wipe", n), c.local("start", n)) for n in victims])
    await_well(c)


def limit(c, r, a, _):
    whom = r.choice([["--path", "/h"], ["--path", "/h/k"], ["--path", "/h/t"], ["--path", "/h/l"], ["--address", "127.0.0.0/8"]])
    rate = r.choice([["--writes", "20"], ["--writes", "150"], ["--reads", "30"], ["--reads", "150", "--writes", "150"]])
    for words, seconds in (["set", *whom, *rate], r.uniform(8, 20)), (["remove", *whom], 0):
        while subprocess.run([c.bin, "limit", *words, "--dir", c.d], capture_output=True).returncode:
            time.sleep(1)
        say("limit", *words)
        time.sleep(seconds)


def fill(c, r, a, _):
    """Keeps the store full for a while, from a subtree that the record leaves out."""
    made, refused, end = 0, 0, time.time() + 150
    for last in range(2):
        while time.time() < end if not last else made > 0:
            try:
                wire = Wire(r.choice(c.addresses))
                wire.create(b"/fill", b"")
                while last and made > 0:
                    made -= wire.call(2, field(b"/fill/%d" % (made - 1)) + struct.pack(">i", -1))[0] in (0, -101)
                while not last and time.time() < end:
                    if wire.create(b"/fill/%d" % made, bytes(200000)) in (0, -110):
                        made += 1
                    elif (refused := refused + 1) == 1:
                        say("full at", made)
                        end = time.time() + 25
                    else:
                        time.sleep(0.1)
            except OSError:
                time.sleep(0.2)
    say("emptied")


class Ballast:
    """Znodes of 100 kB, whose data follows from their number and version."""

    def __init__(self, c, megabytes):
        self.c, self.known, self.sent, self.wrong, self.stop, self.done = c, [0] * megabytes * 10, [0] * megabytes * 10, 0, False, 0
        wire = Wire(c.addresses[0], 30)
        wire.create(b"/b", b"")
        for i in range(len(self.known)):
            assert wire.create(b"/b/%d" % i, self.value(i, 0)) == 0
        say("ballast loaded")
        self.threads = [threading.Thread(target=self.churn, args=(k,), daemon=True) for k in range(2)]
        [t.start() for t in self.threads]

    def value(self, i, version): return random.Random(i << 20 | version).randbytes(100000)

    def read(self, wire, i):
        err, body = wire.call(4, field(b"/b/%d" % i) + b"\0")
        version = struct.unpack_from(">i", body, 100004 + 32)[0] if len(body) > 100004 else -1
        if not self.known[i] <= version <= self.sent[i] or body[4:100004] != self.value(i, version):
            self.wrong += 1
            say("WRONG ballast", i, err, version, self.known[i], self.sent[i])
        self.known[i] = max(version, self.known[i])

    def churn(self, k):
        while not self.stop:
            try:
                wire = Wire(random.choice(self.c.addresses))
                while not self.stop:
                    self.read(wire, i := random.randrange(k, len(self.known), 2))
                    self.sent[i] = self.known[i] + 1
                    if wire.call(5, field(b"/b/%d" % i) + field(self.value(i, self.sent[i])) + struct.pack(">i", self.known[i]))[0] == 0:
                        self.known[i] += 1
                        self.done += 1
                    time.sleep(0.015)
            except OSError:
                time.sleep(0.2)

    def finish(self):
        self.stop = True
        [t.join() for t in self.threads]
        for address in self.c.addresses:
            wire = Wire(address, 30)
            [self.read(wire, i) for i in range(len(self.known))]
        say("ballast:", self.done, "sets,", self.wrong, "wrong")
        return self.wrong
