#!/usr/bin/env python3
"""recovery.py path/to/bin/signalbox: faults during a store's start and its catching up, with hundreds of MB of log.

SEED and MINUTES are numbers. NODES is 1, 3 or 5. MEMORY is store.memory, JAVA has more options, and DATA is about the MB of values.
EPISODES lists those to draw. LAST is one that may leave the store waiting. With OLD, that launcher founds the store, and makes a third of the starts.
Each node has a zone, with a server that reads from it. After each episode every znode is read through each server.
"""
import collections, multiprocessing, re, sys
sys.dont_write_bytecode = True
from rig import *

env = os.environ.get
R, OLD = random.Random(int(env("SEED", 1))), env("OLD")
NODES, DATA = list(range(1, int(env("NODES", 3)) + 1)), int(env("DATA", 150)) << 20
SERVERS = NODES[:3]
NOISE = random.Random(0).randbytes(2 << 20)
LEAVES, NAMES_KEPT = 3, 3
# Groups, the most bytes of a leaf, requests under way, and the pause after them.
SHAPES = [(4000, 200, 100, 0.1), (DATA // 3 // 18_000, 12_000, 64, 0.02), (DATA // 3 // 450_000, int(env("LARGE", 300_000)), 6, 0.02), (DATA // 3 // 1_000_000, 1_000_000, 2, 0.03)]
known, sent = ([multiprocessing.RawArray("i", [-1] * it[0]) for it in SHAPES] for _ in "ks")
written, acks = multiprocessing.RawArray("q", len(SHAPES)), multiprocessing.RawArray("q", len(SHAPES))
wrong, calm = multiprocessing.Value("i", 0), multiprocessing.RawValue("d", 0)


def flag(*what):
    wrong.value += 1
    if wrong.value < 20:
        say("WRONG:", *what)


def value(i, g, n):
    dice = zlib.crc32(b"%d %d %d" % (i, g, n))
    return struct.pack(">ii", g, n) + NOISE[dice >> 12:(dice >> 12) + dice % (SHAPES[i][1] if n else min(SHAPES[i][1], 300_000))]


def name(g, n): return f"{g}-{n}-" + "x" * (g % 60)


def paths(i, g): return [f"/w{i}/{g}"] + [f"/w{i}/{g}/{leaf}" for leaf in range(LEAVES)]


def step(i, g, n):
    """A group's nth multi sets its counter and one leaf, and moves its window of names in a directory that all groups share."""
    create = lambda path, data: (1, field(path) + field(data) + OPEN_ACL + i32(0))
    if n == 0:
        steps = [create(it, value(i, g, 0) if leaf else b"") for leaf, it in enumerate(paths(i, g))]
    else:
        steps = [(5, field(paths(i, g)[0]) + field(b"") + i32(n - 1)), (5, field(paths(i, g)[1 + n % LEAVES]) + field(value(i, g, n)) + i32(-1))]
    steps.append(create(f"/d{i}/{name(g, n)}", b""))
    if n >= NAMES_KEPT:
        steps.append((2, field(f"/d{i}/{name(g, n - NAMES_KEPT)}") + i32(-1)))
    return steps


def check(client, i, groups):
    least = [known[i][g] for g in groups]
    found, numbers = client.get_all([it for g in groups for it in paths(i, g)]), []
    for at, g in enumerate(groups):
        own = found[at * (LEAVES + 1):(at + 1) * (LEAVES + 1)]
        n = own[0][1] if own[0] else -1
        lasts = [max(0, n - (n - leaf) % LEAVES) for leaf in range(LEAVES)]
        right = [(value(i, g, m), (m + LEAVES - 1) // LEAVES) for m in lasts] if n >= 0 else [None] * LEAVES
        if own[1:] != right or not least[at] <= n <= sent[i][g]:
            flag(f"server {client.server}, group {i}/{g}: {[it and (it[0][:8].hex(), it[1]) for it in own]}, known {least[at]}, sent {sent[i][g]}")
        numbers.append(n)
    return numbers


def write(i):
    random.seed()
    client, doubts, fresh = None, set(), list(range(SHAPES[i][0]))
    while True:
        try:
            client = client or Client(SERVERS, patience=15)
            client.connect()
            for path in (f"/w{i}", f"/d{i}") if fresh else ():
                try:
                    client.create(path)
                except Refused:
                    pass
            while True:
                groups = list(doubts) or [fresh.pop() for _ in fresh[:SHAPES[i][2]]] or random.sample(range(SHAPES[i][0]), min(SHAPES[i][0], SHAPES[i][2]))
                again, doubts, refused = bool(doubts), set(groups), []
                for g in groups:
                    sent[i][g] = known[i][g] + 1
                    steps = step(i, g, sent[i][g])
                    client.send(14, body := b"".join(struct.pack(">i?i", opcode, False, -1) + it for opcode, it in steps) + END)
                    written[i] += len(body)
                for g in groups:
                    try:
                        if (body := client.reply())[:4] != i32(-1):
                            known[i][g], acks[i] = sent[i][g], acks[i] + 1
                            doubts.discard(g)
                        else:
                            refused.append((g, next(code for at in range(9, len(body) - 9, 13) if (code := struct.unpack_from(">i", body, at)[0]))))
                    except Refused as refusal:
                        refused.append((g, refusal.args[0]))
                for g, code in refused:
                    if code in (BADVERSION, NODEEXISTS, NONODE):
                        if check(client, i, [g]) != [sent[i][g]] or not again:
                            flag(f"server {client.server} refused step {sent[i][g]} of group {i}/{g} with {code}")
                            time.sleep(1)
                        known[i][g] = sent[i][g]
                        doubts.discard(g)
                time.sleep(0.3 if doubts else SHAPES[i][3] + (0 if fresh else calm.value))
        except (OSError, Refused):
            time.sleep(0.1)
        except Expired:
            say("the session of writer", i, "expired")
            client = None


def received(server):
    """The bytes that the server's links have had from each store node."""
    text = subprocess.run(["ss", "-tinH", "src", f"127.0.2.{server}", "dport", "=", ":2281"], capture_output=True, text=True).stdout
    sums = collections.Counter()
    for node, count in re.findall(r"127\.0\.1\.(\d+)\]?:2281\s+[^\n]*?bytes_received:(\d+)", text):
        sums[int(node)] += int(count)
    return sums


def verify(server):
    """Tells what part of the data came from the server's own node."""
    before, client, end = received(server), Client([server]).reconnect(60), time.time() + 120
    todo = [(i, range(at, min(it[0], at + size))) for i, it in enumerate(SHAPES) for size in [max(1, min(100, 300_000 // it[1]))] for at in range(0, it[0], size)]
    todo += [(i, None) for i in range(len(SHAPES))]
    while todo:
        need(client and time.time() < end, f"server {server} could not be read")
        try:
            i, groups = todo[-1]
            if groups:
                check(client, i, groups)
            else:
                least, windows = list(known[i]), collections.defaultdict(list)
                for it in client.children(f"/d{i}"):
                    windows[int(it.split("-")[0])].append(int(it.split("-")[1]))
                for g, low in enumerate(least):
                    n = max(windows[g], default=-1)
                    if sorted(windows[g]) != list(range(max(0, n - NAMES_KEPT + 1), n + 1)) or not low <= n <= sent[i][g]:
                        flag(f"server {server} lists {windows[g]} for group {i}/{g}, known {low}")
            todo.pop()
        except (OSError, Refused):
            client.reconnect(10)
    client.send(-11, b"")
    got = received(server) - before
    return f"{100 * got[server] // max(1, sum(got.values()))}%"


class Faults:
    def __init__(self, rig): self.rig, self.paused, self.saved = rig, set(), {}

    def start(self, *nodes, launcher=None, memory=env("MEMORY", "4g")):
        for n in nodes:
            if not self.rig.name(n) in self.rig.processes:
                launcher_now = launcher or (OLD if OLD and R.random() < 1 / 3 else self.rig.signalbox)
                self.rig.start(n, launcher=launcher_now, java=env("JAVA", ""), store_memory=memory, store_zone=f"z{n}", store_shard__loops=R.choice([1, 2, 4, 4]))
                self.rig.disk(n, R.choice([0, 0, 1, 3]))
                self.rig.disk(n, R.choice([0, 0, 2, 8]), 5)

    def stop(self, *nodes, how=None):
        how = how or R.choice(["kill", "kill", "power", "power", "stall", "stall", "term"])
        nodes = [n for n in nodes if self.rig.name(n) not in self.rig.exited()]
        self.paused.difference_update(nodes)
        if how == "term":
            began = time.time()
            return say("   term", nodes, self.rig.kill(*nodes, how=signal.SIGTERM), f"{time.time() - began:.1f} s")
        if how == "stall":
            for n in nodes:
                self.rig.disk(n, HANG, R.choice([ORDER, SECTIONS, SECTIONS]))
            time.sleep(R.choice([0.03, 0.1, 0.4]))
        unsynced = sum(os.path.getsize(it) for n in nodes for it in glob.glob(f"{self.rig.root}/undo-{n}/*")) if how == "stall" and self.freeze(nodes) else 0
        self.rig.kill(*nodes) if how == "kill" or how == "stall" and R.random() < 0.3 else self.rig.power_off(*nodes, lost=R.choice([1.0, 0.5, 0.02]))
        say("  ", how, nodes, f"{unsynced >> 10} kB unsynced" if unsynced else "")

    def freeze(self, nodes): return [self.rig.send(n, signal.SIGSTOP) for n in nodes if self.rig.runs(n)] and not time.sleep(0.02)

    def pour(self, megabytes):
        goal, calm.value = sum(written) + (megabytes << 20), 0
        until(lambda: sum(written) > goal, 25)
        calm.value = R.choice([0, 0.1, 0.1])

    def files(self, n, pattern): return sorted(it for it in glob.glob(f"{self.rig.dir(n)}/{pattern}") if not it.endswith(".draft"))

    def logged(self, n): return sum(map(os.path.getsize, self.files(n, "sections.log.*"))) >> 20

    def during_start(self, n):
        """Returns at some moment between the JVM's start and the end of the catching up."""
        until(lambda: not self.rig.runs(n) or socket.socket().connect_ex(("127.0.1.%d" % n, 2281)) == 0, 20, 0.03)
        until(lambda: self.rig.ready(n), R.choice([0.3, 1, 2, 4, 6]) * R.random(), 0.03)

    def meddle(self, n):
        self.during_start(n)
        peers = [it for it in NODES if it != n]
        what, peer = R.choice("again again again peer leader pause pause cut all trim".split() if peers else ["again"]), R.choice(peers or [n])
        peer = self.rig.leader() if what == "leader" else peer
        say("  ", what, n, peer, "(it was ready)" if self.rig.ready(n) else "(in its start)")
        if what in ("again", "peer", "leader", "all"):
            victims = NODES if what == "all" else [n if what == "again" else peer]
            self.stop(*victims)
            time.sleep(R.choice([0, 0, 2]))
            self.start(*victims)
        elif what == "pause" and self.rig.runs(peer := R.choice([peer, peer, n])):
            self.rig.send(peer, signal.SIGSTOP), time.sleep(R.uniform(0.3, 4)), self.rig.send(peer, signal.SIGCONT)
        elif what == "trim" and self.rig.runs(n):
            self.rig.send(n, signal.SIGSTOP), self.pour(600), self.rig.send(n, signal.SIGCONT)
        elif what == "cut":
            self.rig.cut((f"127.0.1.{peer}", f"127.0.1.{n}")), time.sleep(R.uniform(0.5, 4)), self.rig.cut()

    def damage(self, n, patterns, hows="flip flip zero truncate delete other stale".split()):
        pattern = R.choice(patterns)
        if not (files := self.files(n, pattern)):
            return
        path, how, where = R.choice([files[0], files[-1], files[-2:][0], R.choice(files), R.choice(files)]), R.choice(hows), R.choice(["start", "middle", "middle", "end"])
        with open(path, "r+b") as file:
            size = len(file.read().rstrip(b"\0"))
            at = {"start": R.randrange(60), "middle": R.randrange(size + 1), "end": size - R.randrange(1, 3000)}[where] % max(1, size)
            if how == "flip" and size:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << R.randrange(8)]), at)
            elif how == "zero":
                os.pwrite(file.fileno(), bytes(R.choice([512, 4096, 1 << 20])), at & ~511)
            elif how == "truncate":
                file.truncate(at)
        if how == "delete":
            os.unlink(path)
        elif how == "other":
            # Whole checkpoints under each other's names are left out: those of 0.5 and earlier do not know their names.
            shutil.copyfile(R.choice([it for it in files if it != path and "partition" not in it] or ["/dev/null"]), path)
        elif how == "stale" and (old := [it for it in self.files(n, pattern) if it in self.saved]):
            with open(path := R.choice(old), "wb") as file:
                file.write(self.saved[path])
        say("   damage", n, how, where, os.path.basename(path), f"of {len(files)}, at {at} of {size}")
        return path

    def remember(self, *nodes):
        """Keeps some files as they are now, to be put back when they are stale."""
        self.saved.clear()
        for n in nodes:
            for path in self.files(n, "partition-*")[::9] + self.files(n, "sections.log.*")[-2:] + self.files(n, "order.log.*")[-2:] + self.files(n, "committed"):
                try:
                    self.saved[path] = open(path, "rb").read()
                except OSError:
                    pass

    def behind(self):
        n = R.choice(NODES + [self.rig.leader()])
        self.stop(n), self.pour(R.choice([100, 300, 600])), self.start(n)
        for _ in range(R.choice([0, 1, 2, 3, 4])):
            self.meddle(n)

    def cold(self):
        self.pour(R.choice([30, 150]))
        calm.value = R.choice([0, 0, 0.3])
        time.sleep(1.5)
        self.stop(*(down := R.sample(NODES, R.choice([len(NODES), len(NODES), min(2, len(NODES))]))))
        for n in down:
            self.start(n), time.sleep(R.choice([0, 0, 1.5]))
        for _ in range(R.choice([0, 1, 2, 3])):
            self.meddle(R.choice(down))

    def damaged(self, count=1, patterns=("sections.log.*", "sections.log.*", "partition-*", "order.log.*", "committed")):
        victims = R.sample(NODES, count)
        self.remember(*victims), self.pour(R.choice([40, 250]))
        self.stop(*(down := R.choice([victims, NODES])))
        for n in victims:
            for _ in range(R.choice([1, 2, 4])):
                self.damage(n, patterns)
        self.start(*down)
        for _ in range(R.choice([0, 1, 2])):
            self.meddle(R.choice(victims))

    def wiped(self):
        self.rig.wipe(n := R.choice(NODES)), self.start(n)
        for _ in range(R.choice([1, 2, 3])):
            time.sleep(2), self.meddle(n)

    def stuck_load(self):
        """One node's checkpoints cannot be read for a while, and the store may come to need that node for its majority."""
        n, peer, _ = R.sample(NODES, 3)
        case = R.choice(env("CASES", "all all kill kill pause hang").split())
        calm.value = R.choice([0, 0.1])
        time.sleep(2)
        self.stop(*(down := NODES if case == "all" else [n]), how=R.choice(["kill", "term"]))
        self.rig.disk(n, 1, 6), self.start(*down), time.sleep(7)
        if case == "kill":
            self.stop(peer, how="kill")
        elif case == "pause":
            self.rig.send(peer, signal.SIGSTOP)
        elif case == "hang":
            self.rig.disk(peer, HANG, SECTIONS)
        time.sleep(0.5)
        began, count = time.time(), sum(acks)
        flows = until(lambda: sum(acks) > count + 200, 20, 0.05)
        say(f"   {case}: {n} cannot load, peer {peer}, leader {self.rig.leader()}:", f"writes after {time.time() - began:.1f} s" if flows else "NO WRITES for 20 s\n" + self.rig.status())
        self.rig.disk(n, 0, 6), self.rig.disk(peer, 0), self.start(peer), self.rig.send(peer, signal.SIGCONT)

    def fleet(self):
        """Small rows, sessions and ephemerals from the main job, beside other episodes. The replicas' trees are then compared."""
        words = f"bench fleet --connect {','.join(f'127.0.2.{it}:2181' for it in SERVERS)} --keep --seconds 300 {env('FLEET', '')}".split()
        self.rig.launch("fleet", [self.rig.signalbox, *words], SIGNALBOX_JAVA_OPTS="-Xmx1g")
        need(until(lambda: "warming up" in self.rig.log("fleet"), 100), self.rig.log("fleet"))
        for _ in range(4):
            time.sleep(8), R.choice([self.behind, self.cold])(), until(lambda: self.rig.ready(*NODES), 90)
        self.rig.kill("fleet"), say(self.rig.log("fleet")[-400:])
        calm.value = 1
        time.sleep(45)
        for it in SERVERS:
            before, client, todo, digest, count = received(it), Client([it]).reconnect(), ["/"], 0, 0
            while todo:
                batch, todo = todo[:200], todo[200:]
                for path in batch:
                    client.send(12, field(path) + b"\0"), client.send(4, field(path) + b"\0")
                for path in batch:
                    listing, data, at, names = client.reply(), client.reply(), 4, []
                    for _ in range(struct.unpack_from(">i", listing)[0]):
                        names.append(listing[at + 4:(at := at + 4 + struct.unpack_from(">i", listing, at)[0])].decode())
                    todo += sorted(path.rstrip("/") + "/" + name for name in names if path != "/" or not re.fullmatch(r"[wd]\d|zookeeper", name))
                    digest, count = zlib.crc32(path.encode() + data, digest), count + 1
            say(f"   server {it} has {count} znodes with digest {digest:x}, from", dict(received(it) - before))
            if self.saved.setdefault("digest", digest) != digest:
                flag("the replicas differ")

    def shrunk(self):
        """Nodes start with less memory than their data and its replay call for, and later with the usual."""
        down, memory = R.choice([NODES, [R.choice(NODES)]]), R.choice(["200m", "280m", "400m"])
        self.stop(*down), self.pour(200 if len(down) == 1 else 0), self.start(*down, memory=memory)
        began = time.time()
        until(lambda: self.rig.ready(*NODES) or self.rig.exited(), 30)
        say(f"   with {memory}, after {time.time() - began:.1f} s:", [verify(down[0])] if self.rig.ready(*NODES) else "not ready", self.rig.exited(), self.rig.status())
        self.stop(*down), self.start(*down)

    def majority(self): self.damaged(2, ("sections.log.*", "partition-*"))

    def majority_order(self): self.damaged(2, ("sections.log.*", "order.log.*"))

    def everywhere(self): self.damaged(len(NODES), ("sections.log.*", "sections.log.*", "partition-*"))

    def lone_damage(self):
        """A lone node must stop and change nothing, or else serve all that it had. It gets its good file back."""
        digests = lambda: {it: zlib.crc32(open(it, "rb").read()) for it in self.files(1, "*")}
        self.pour(R.choice([30, 150])), self.stop(1, how="kill")
        sh("cp", "-a", self.rig.dir(1), good := self.rig.dir(1) + ".good")
        path = self.damage(1, ("sections.log.*", "sections.log.*", "sections.log.*", "partition-*", "order.log.*"), "flip flip zero truncate delete other".split())
        before, count = digests(), sum(acks)
        self.start(1)
        until(lambda: not self.rig.runs(1) or self.rig.ready(1) and sum(acks) > count, 60)
        if self.rig.runs(1):
            say("   it serves")
        else:
            after = digests()
            say("   it exits with", self.rig.kill(1), f"after {sum(acks) - count} writes, and changed", [os.path.basename(it) for it in {*before, *after} if before.get(it) != after.get(it)], self.rig.log(1).splitlines()[-1][-200:])
            shutil.copyfile(f"{good}/{os.path.basename(path)}", path), self.start(1)
        shutil.rmtree(good)


def start_server(rig, n): rig.start_server(n, launcher=OLD if n == 1 else None, java="-Xmx700m -XX:TieredStopAtLevel=1", server_zone=f"z{n}")


def recovers(rig, seconds):
    began, count = time.time(), list(acks)
    well = until(lambda: rig.exited() or rig.ready(*NODES) and all(a > b for a, b in zip(acks, count)), seconds) and not rig.exited()
    calm.value, took = 0.3, time.time() - began
    for n in NODES:
        rig.disk(n, 0, *range(6))
    if well and (len(NODES) == 1 or until(rig.is_well, seconds)):
        say(f"back after {took:.1f} s; read from own nodes {[verify(it) for it in SERVERS]}; {sum(acks)} multis, {sum(written) >> 20} MB, {wrong.value} wrong")
        return not rig.exited()
    say("NOT BACK", rig.exited(), [a - b for a, b in zip(acks, count)], rig.status())
    for it in rig.exited():
        say(it, rig.log(it)[-3000:])


def scenario(rig):
    rig.disk_size, faults = "6g", Faults(rig)
    rig.configure(NODES)
    writers = [multiprocessing.Process(target=write, args=(i,)) for i in range(len(SHAPES))]
    try:
        faults.start(*NODES, launcher=OLD)
        for it in SERVERS:
            start_server(rig, it)
        need(until(lambda: rig.ready(*NODES) and all(rig.http(7200 + it, "/ready") for it in SERVERS), 120), "no start " + rig.log(1)[-1500:] + rig.log("server-1")[-1500:])
        for it in writers:
            it.start()
        need(until(lambda: all(min(it) >= 0 for it in known), 120), f"no load: {list(acks)}")
        faults.pour(300)
        end = time.time() + 60 * float(env("MINUTES", 8))
        while time.time() < end:
            say("EPISODE", episode := R.choice(env("EPISODES", "behind behind behind cold cold damaged damaged wiped majority").split()), "with logs of", [faults.logged(n) for n in NODES], "MB")
            getattr(faults, episode)()
            if not recovers(rig, 100) or wrong.value:
                time.sleep(int(env("HOLD", 0)))
                return True
        if env("LAST"):
            say("EPISODE", env("LAST"))
            getattr(faults, env("LAST"))()
            recovers(rig, 45)
        return wrong.value > 0
    finally:
        for it in writers:
            it.pid and it.kill()


if __name__ == "__main__":
    run(scenario, int(60 * float(env("MINUTES", 8))) + 900)
