"""What the scripts here share: a small wire client, and a temporary folder with processes that end with it.

Each script takes the path of bin/signalbox, and exits with 1 if its bug shows, 0 if not, and 2 if it could not run.
CONTROL=1 leaves the trigger out. FIRST_PORT moves the 100 ports that are used. KEEP=1 keeps the folder.
"""
import glob, os, random, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback, urllib.request
from collections import namedtuple

sys.dont_write_bytecode = True
if len(sys.argv) < 2:
    print("usage: SCRIPT path/to/bin/signalbox")
    sys.exit(2)
SIGNALBOX = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("FIRST_PORT", 28000))
CONTROL = bool(os.environ.get("CONTROL"))
os.environ.setdefault("SIGNALBOX_JAVA_OPTS", "-Xmx700m -XX:TieredStopAtLevel=1")

NONODE, NODEEXISTS, QUOTAEXCEEDED = -101, -110, -125
EPHEMERAL, SEQUENTIAL = 1, 2
OPEN = [(31, "world", "anyone")]
Stat = namedtuple("Stat", "czxid mzxid ctime mtime version cversion aversion owner length children pzxid")


def say(*words): print(*words, flush=True)


def i32(n): return struct.pack(">i", n)


def text(v):
    if v is None:
        return i32(-1)
    v = v.encode() if isinstance(v, str) else v
    return i32(len(v)) + v


def acl(entries): return i32(len(entries)) + b"".join(i32(p) + text(s) + text(i) for p, s, i in entries)


def stat(body): return Stat(*struct.unpack(">qqqqiiiqiiq", body[-68:]))


class Expired(Exception): pass


class Refused(Exception): pass


class Client:
    def __init__(self, port, timeout=30, patience=20):
        self.timeout, self.patience = timeout, patience
        self.id, self.password, self.xid, self.zxid, self.events = 0, bytes(16), 0, 0, []
        self.connect(port)

    def connect(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), self.patience)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(text(struct.pack(">iqiq", 0, self.zxid, self.timeout * 1000, self.id) + text(self.password) + b"\0"))
        answer = self.frame()
        _, millis, session, length = struct.unpack_from(">iiqi", answer)
        if millis <= 0:
            raise Expired()
        self.id, self.password = session, answer[20:20 + length]
        return True

    def drop(self):
        self.input.close()
        self.socket.close()

    def frame(self):
        def read(size):
            data = self.input.read(size)
            if len(data) < size:
                raise ConnectionError("closed by the server")
            return data
        return read(struct.unpack(">i", read(4))[0])

    def send(self, opcode, body, xid=None):
        self.xid += 1
        self.socket.sendall(text(i32(xid or self.xid) + i32(opcode) + body))

    def reply(self):
        while True:
            frame = self.frame()
            xid, zxid, error = struct.unpack_from(">iqi", frame)
            if xid == -1:
                self.events.append((struct.unpack_from(">i", frame, 16)[0], frame[28:].decode(), zxid))
                continue
            self.last = zxid
            self.zxid = max(self.zxid, zxid) if xid > 0 else self.zxid
            if error:
                raise Refused(error)
            return frame[16:]

    def call(self, opcode, body, xid=None):
        self.send(opcode, body, xid)
        return self.reply()

    def ping(self): self.call(11, b"", -2)

    def create(self, path, data=b"", flags=0, acls=OPEN):
        return self.call(1, text(path) + text(data) + acl(acls) + i32(flags))[4:].decode()

    def create_many(self, paths, data=b""):
        """In multis of 200. On a crowded machine the connection may be lost, and then the session goes on."""
        paths, port = list(paths), self.socket.getpeername()[1]
        for at in range(0, len(paths), 200):
            steps = b"".join(struct.pack(">i?i", 1, False, -1) + text(p) + text(data) + acl(OPEN) + i32(0) for p in paths[at:at + 200])
            while True:
                try:
                    assert self.call(14, steps + struct.pack(">i?i", -1, True, -1))[:4] == i32(1), "a multi failed"
                    break
                except OSError:
                    wait_for("the session", lambda: self.connect(port))
                    if self.exists(paths[at]):
                        break

    def set(self, path, data, version=-1): return stat(self.call(5, text(path) + text(data) + i32(version)))

    def delete(self, path): self.call(2, text(path) + i32(-1))

    def get(self, path, watch=False):
        body = self.call(4, text(path) + bytes([watch]))
        length = struct.unpack_from(">i", body)[0]
        return None if length < 0 else body[4:4 + length], stat(body)

    def exists(self, path):
        try:
            return self.get(path)[1]
        except Refused as refusal:
            if refusal.args[0] != NONODE:
                raise

    def children(self, path):
        body, names, at = self.call(8, text(path) + b"\0"), [], 4
        for _ in range(struct.unpack_from(">i", body)[0]):
            length = struct.unpack_from(">i", body, at)[0]
            names.append(body[at + 4:at + 4 + length].decode())
            at += 4 + length
        return sorted(names)

    def close(self):
        self.call(-11, b"")
        self.drop()


def wait_for(what, check, seconds=90, pause=0.1):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if result := check():
                return result
        except OSError:
            pass
        time.sleep(pause)
    raise TimeoutError("gave up waiting for " + what)


def connect(port, seconds=90, **options): return wait_for(f"a session on port {port}", lambda: Client(port, **options), seconds)


def http(port, path):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}{path}", timeout=5)


def word(port, letters):
    with socket.create_connection(("127.0.0.1", port), 2) as link:
        link.sendall(letters.encode())
        return link.makefile("rb").read().decode()


class Cluster:
    """Store nodes and servers on ten ports of their own. Lab.cluster makes one."""

    def __init__(self, lab, name, base, stores, settings):
        self.lab, self.name, self.base, self.stores, self.servers = lab, name, base, {}, {}
        self.config = ("--config", name + ".properties")
        settings = {"store.nodes": ",".join(f"127.0.0.1:{base + 3 + n}" for n in range(1, stores + 1)), **settings}
        with open(lab.path(name + ".properties"), "w") as file:
            file.writelines(f"{key}={value}\n" for key, value in settings.items())

    def port(self, n=1): return self.base + n

    def store(self, n=1, *more, launcher=SIGNALBOX):
        self.stores[n] = self.lab.start(f"{self.name}-store-{n}", launcher, "store", *self.config, "--dir", f"{self.name}-store-{n}", "--id", str(n), *more)
        return self.stores[n]

    def server(self, n=1, *more, launcher=SIGNALBOX):
        self.servers[n] = self.lab.start(f"{self.name}-server-{n}", launcher, "server", *self.config, "--port", str(self.port(n)), *more)
        return self.servers[n]

    def stop_servers(self): self.lab.kill(*self.servers.values(), how=signal.SIGTERM)

    def lose(self):
        """Its machines are gone, with their disks."""
        self.lab.kill(*self.servers.values(), *self.stores.values())
        for n in self.stores:
            shutil.rmtree(self.lab.path(f"{self.name}-store-{n}"), ignore_errors=True)


class Lab:
    def __enter__(self):
        self.dir, self.processes, self.clusters = tempfile.mkdtemp(prefix="signalbox-"), [], 0
        self.env = {**os.environ, "HOME": self.path("home"), "XDG_STATE_HOME": self.path("home", "state")}
        os.makedirs(self.path("home"))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
        signal.alarm(int(os.environ.get("LIMIT", 580)))
        return self

    def __exit__(self, kind, failure, trace):
        self.kill(*self.processes)
        forget_marks(self)
        if os.environ.get("KEEP"):
            say("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
        if kind and kind is not SystemExit:
            traceback.print_exception(kind, failure, trace)
            sys.exit(2)

    def path(self, *names): return os.path.join(self.dir, *names)

    def log(self, name): return open(self.path(name + ".log")).read()

    def start(self, name, *command, env={}):
        self.processes.append(subprocess.Popen(command, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=open(self.path(name + ".log"), "a"),
                                               stderr=subprocess.STDOUT, start_new_session=True, env={**self.env, **env}))
        return self.processes[-1]

    def kill(self, *processes, how=signal.SIGKILL):
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def run(self, *arguments, launcher=SIGNALBOX, must=True, env={}, show=1):
        """Runs a command to its end, and prints its last lines."""
        name = f"command-{len(self.processes)}"
        code = self.start(name, launcher, *arguments, env=env).wait()
        output = self.log(name)
        if show or (must and code):
            lines = [line.strip()[:220] for line in output.strip().splitlines() if not line.lower().startswith("warning: a backup cannot")]
            say(f"$ signalbox {' '.join(arguments)}" + "".join("\n    " + line for line in lines[-(show or 5):]) + (f"\n    (exit {code})" if code else ""))
        if must and code:
            raise RuntimeError("a command failed")
        return code, output

    def cluster(self, name, stores=1, base=None, **settings):
        """A setting's name has _ for a dot, and __ for a hyphen."""
        self.clusters += 1
        settings = {key.replace("__", "-").replace("_", "."): value for key, value in settings.items()}
        return Cluster(self, name, base or PORT + 10 * ((self.clusters - 1) % 6), stores, {"server.loops": 1, **settings})


def forget_marks(lab):
    """Deletes the crash marks of this lab's store nodes, as a reboot or a new pod does."""
    for mark in glob.glob("/dev/shm/signalbox-%d/*" % os.getuid()):
        try:
            with open(mark, "rb") as file:
                if (lab.dir + "/").encode() in file.read():
                    os.unlink(mark)
        except OSError:
            pass


class Load:
    """Sessions that each own an ephemeral, fill one queue, add to one counter by its version, watch it, and take one lock."""

    def __init__(self, ports, sessions=6, timeout=20, pause=0.03):
        self.ports, self.timeout, self.pause, self.runs = ports, timeout, pause, True
        self.jobs, self.versions, self.holds, self.expiries, self.wrong = [], [], [], [], []
        client = connect(ports[0])
        for path in "/q", "/n", "/e":
            client.exists(path) or client.create(path)
        client.close()
        self.threads = [threading.Thread(target=self.work, args=(n,), daemon=True) for n in range(sessions)]
        for thread in self.threads:
            thread.start()

    def work(self, n):
        client, owns, count = None, False, 0
        while self.runs:
            try:
                if client:
                    client.connect(random.choice(self.ports))
                else:
                    client, owns = Client(random.choice(self.ports), self.timeout, self.timeout * 2 / 3), False
                own = f"/e/{client.id:x}"
                if owns and not client.exists(own):
                    self.wrong.append(f"a live session lost {own}")
                while self.runs:
                    count += 1
                    data, began, before = b"%d-%d" % (n, count), time.time(), client.zxid
                    self.jobs.append((client.create("/q/", data, SEQUENTIAL), data, began, time.time(), client.last))
                    if client.last <= before:
                        self.wrong.append("a session's zxid fell")
                    try:
                        version = client.get("/n")[1].version
                        self.versions.append((client.set("/n", data, version).version, time.time()))
                    except Refused as refusal:
                        assert refusal.args[0] == -103, refusal
                    if n % 2:
                        owns = owns or bool(client.exists(own) or client.create(own, b"", EPHEMERAL))
                        self.lock(client)
                    time.sleep(self.pause)
            except Expired:
                self.expiries.append(time.time())
                client = None
            except OSError:
                time.sleep(0.1)
            except (Refused, AssertionError) as refusal:
                if refusal.args[0] != -112:
                    self.wrong.append(f"refused: {refusal!r}")
                time.sleep(0.1)

    def lock(self, client):
        try:
            client.create("/lock", b"", EPHEMERAL)
        except Refused as refusal:
            if refusal.args[0] != NODEEXISTS:
                raise
        held = client.exists("/lock")
        if held and held.owner == client.id:
            began = time.time()
            time.sleep(0.01)
            self.holds.append((began, time.time(), held.czxid))
            client.delete("/lock")

    def moves(self, seconds=90):
        count = len(self.jobs)
        wait_for("writes", lambda: len(self.jobs) > count + 30, seconds)

    def check(self, port, lost=(), may_expire=False):
        """Jobs that were acknowledged within the spans of 'lost' may be missing."""
        self.runs = False
        for thread in self.threads:
            thread.join()
        client, wrong = connect(port), self.wrong
        names = set(client.children("/q"))
        kept = [job for job in self.jobs if not any(a <= job[3] and job[2] <= b for a, b in lost)]
        wrong += [f"lost {job[0]}" for job in kept if job[0][3:] not in names or client.get(job[0])[0] != job[1]]
        if len({job[0] for job in self.jobs}) < len(self.jobs):
            wrong.append("a name came twice")
        if len({version for version, _ in self.versions}) < len(self.versions):
            wrong.append("a version came twice")
        for field in 0, 4:
            latest_start = 0
            for job in sorted(self.jobs, key=lambda job: job[field]):
                if job[3] < latest_start:
                    wrong.append(f"{job[0]} is out of order by field {field}")
                latest_start = max(latest_start, job[2])
        holds = sorted(self.holds)
        wrong += [f"two holders: {a} {b}" for a, b in zip(holds, holds[1:]) if b[0] < a[1] or b[2] < a[2]]
        if self.expiries and not may_expire:
            wrong.append(f"{len(self.expiries)} expiries")
        ends = sorted(job[3] for job in self.jobs)
        gaps = [round(b - a, 1) for a, b in zip(ends, ends[1:]) if b - a > 1.5]
        say(f"{len(self.jobs)} jobs, {len(self.versions)} sets, {len(holds)} holds, {len(self.expiries)} expiries, gaps of {gaps} s. Wrong: {len(wrong)} {wrong[:8]}")
        client.close()
        return not wrong


def cut_short(lab, seconds, *arguments, after="", how=signal.SIGKILL):
    """Ends a command so long after it has printed those words. Tells whether it was still running."""
    name = f"command-{len(lab.processes)}"
    process = lab.start(name, SIGNALBOX, *arguments)
    wait_for("the command", lambda: after in lab.log(name) or process.poll() is not None, pause=0.005)
    time.sleep(seconds)
    runs = process.poll() is None
    lab.kill(process, how=how)
    say(f"{'Killed' if runs else f'Exit {process.returncode} of'} {arguments[0]} after {seconds:.2f} s at:", (lab.log(name).strip().splitlines() or [""])[-1][:200])
    return runs
