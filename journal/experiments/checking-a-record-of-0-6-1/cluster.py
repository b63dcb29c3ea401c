"""A local cluster in a temporary folder, its faults, and the recorder. Shared by the scripts here."""
import os, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.request

HERE = os.path.dirname(os.path.abspath(__file__))


def stamp():
    return time.strftime("%H:%M:%S", time.gmtime()) + ("%.3f" % (time.time() % 1))[1:]


def say(*words):
    print(stamp(), *words, flush=True)


def own_network():
    """Starts the script again in a network of its own, where it may, so that no port can clash."""
    if not os.environ.get("OWN_NETWORK") and subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0:
        os.environ["OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable] + sys.argv)
    if os.environ.get("OWN_NETWORK"):
        subprocess.run("ip link set lo up".split(), check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))


def busy():
    """Ticks of this process's cores so far: busy, and all."""
    mine = {"cpu%d" % c for c in os.sched_getaffinity(0)}
    rows = [list(map(int, l.split()[1:9])) for l in open("/proc/stat") if l.split()[0] in mine]
    return sum(sum(r) - r[3] - r[4] for r in rows), sum(map(sum, rows))


class Cluster:
    def __init__(self, signalbox, stores=3, servers=3, options=(), keep=None):
        self.bin, self.keep, self.children = os.path.abspath(signalbox), keep, []
        self.programs = {}  # of the nodes that run another release
        self.dir = keep or tempfile.mkdtemp(prefix="history-")
        os.makedirs(self.dir, exist_ok=True)
        self.d = self.dir + "/cluster"
        self.stores = ["store-%d" % (i + 1) for i in range(stores)]
        self.servers = ["server-%d" % (i + 1) for i in range(servers)]
        self.options = ["--stores", str(stores), "--servers", str(servers), *options]
        os.environ.setdefault("SIGNALBOX_JAVA_OPTS", "-Xmx800m")
        os.environ.update(HOME=self.dir, XDG_STATE_HOME=self.dir + "/state")

    def __enter__(self):
        if self.local("up", *self.options).returncode:
            self.__exit__()
            sys.exit(2)
        self.connect = open(self.d + "/connect").read().strip()
        self.addresses = self.connect.split(",")
        self.began = busy()
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
        for node in self.stores + self.servers:
            self.signal(node, signal.SIGKILL, quiet=True)
        self.local("down", quiet=True)
        for node in self.stores if self.keep else []:
            shutil.rmtree(self.d + "/" + node, ignore_errors=True)
        if not self.keep:
            shutil.rmtree(self.dir, ignore_errors=True)

    def load(self):
        now = busy()
        return "cores %d%% busy" % (100 * (now[0] - self.began[0]) / max(1, now[1] - self.began[1]))

    def local(self, *words, quiet=False):
        program = self.programs.get(words[1], self.bin) if words[0] == "start" else self.bin
        done = subprocess.run([program, "local", *words, "--dir", self.d], capture_output=True, text=True)
        if not quiet:
            say(*words[:4], "" if done.returncode == 0 else "FAILED " + (done.stdout + done.stderr)[-300:])
        return done

    def pid(self, node):
        try:
            pid = int(open("%s/run/%s.pid" % (self.d, node)).read().split()[0])
            return pid if self.d in open("/proc/%d/cmdline" % pid).read() else None
        except (OSError, ValueError, IndexError):
            return None

    def signal(self, node, number, quiet=False):
        pid = self.pid(node)
        if pid:
            os.kill(pid, number)
        if not quiet:
            say(number.name, node, "" if pid else "WAS NOT RUNNING")

    def status(self):
        return subprocess.run([self.bin, "status", "--dir", self.d], capture_output=True, text=True)

    def leader(self):
        for line in self.status().stdout.splitlines():
            if "leader" in line and line.split()[0].isdigit():
                return "store-" + line.split()[0]

    def metrics(self, node):
        args = open("/proc/%d/cmdline" % self.pid(node)).read().split("\0")
        port = [a.split("=")[-1] for a in args if "http-port" in a][0]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = opener.open("http://127.0.0.1:%s/metrics" % port, timeout=3).read().decode()
        return {l.rsplit(" ", 1)[0]: float(l.rsplit(" ", 1)[1]) for l in text.splitlines() if l and l[0] != "#"}

    def spawn(self, name, *words):
        out = open("%s/%s.out" % (self.dir, name), "w")
        self.children.append(subprocess.Popen(words, stdout=out, stderr=subprocess.STDOUT, start_new_session=True))
        return self.children[-1]

    def recorder(self):
        """Builds it, with Go."""
        path = self.dir + "/history"
        if not os.path.exists(path) and subprocess.run(["go", "build", "-o", path, "."], cwd=HERE + "/recorder").returncode:
            sys.exit(2)
        return path
