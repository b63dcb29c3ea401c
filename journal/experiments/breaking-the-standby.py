#!/usr/bin/env python3
"""Arguments: SCENARIO NEW_DIR PORT [SEED]. Needs SIGNALBOX, JAVA, and CP with ZooKeeper's jars and the compiled breaking-the-standby.java."""
import collections, os, random, re, shutil, signal, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
scenario, D, port = sys.argv[1], sys.argv[2], int(sys.argv[3])
rng = random.Random(int((sys.argv[4:] or [1])[0]))
os.makedirs(D + "/tmp"); os.chdir(D)
os.environ["SIGNALBOX_JAVA_OPTS"] = f"-Xmx1500m -Djava.io.tmpdir={D}/tmp"
os.environ["XDG_STATE_HOME"] = D + "/state"
SB, start, children = os.environ["SIGNALBOX"], time.time(), []
JAVA = [os.environ["JAVA"], "-Xmx700m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Djute.maxbuffer=33000000", "-cp", os.environ["CP"], "Clients"]
PORTS = {"east": port, "west": port + 100, "north": port + 200}
def say(*a): print(f"{time.time() - start:5.1f}", *a, flush=True)
def now(): return time.time() * 1000
def sb(line, quiet=False):
    t = time.time()
    try: r = subprocess.run([SB, *line.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=70); rc, out = r.returncode, r.stdout
    except subprocess.TimeoutExpired as e: rc, out = "TIMEOUT", str(e.stdout)
    say(f"$ {line} -> {rc} in {time.time() - t:.1f} s", "" if quiet and rc == 0 else "\n" + out[-1300:].rstrip())
    return out
def spawn(command, log):
    children.append(subprocess.Popen(command, stdout=open(log, "a"), stderr=open(log + ".err", "a"))); return children[-1]
def bg(line, log): return spawn([SB, *line.split()], log)
def both(*jobs):
    with ThreadPoolExecutor() as pool: return list(pool.map(lambda job: job(), jobs))
def up(c, more=""): sb(f"local up --dir {c} --port {PORTS[c]} --set session.max-timeout=20s " + (more if "--stores" in more else "--stores 1 --servers 1 " + more), True)
def address(c): return open(c + "/connect").read().strip()
def zk(verb, c, *a):
    r = subprocess.run(JAVA + [verb, address(c), *a], capture_output=True, text=True, timeout=70)
    if r.returncode or verb != "dump": say(verb, c, *a, r.returncode, r.stdout[-300:], r.stderr[-500:] if r.returncode else "")
    return r.stdout
def dump(c): return {p: (d, list(map(int, s.split(",")))) for p, d, s in (l.split("\t") for l in zk("dump", c).splitlines())}
def standby(c="west", of="east", more=""): return bg(f"standby --dir {c} --primary {of} {more}", f"standby-{c}.log")
def text(log): return open(log).read() + open(log + ".err").read()
def wait(log, word, times=1, seconds=50):
    end = time.time() + seconds
    while text(log).count(word) < times:
        if time.time() > end: return say("NEVER SAW", word, "in", log)
        time.sleep(0.005)
def record(): return spawn(JAVA + ["record", address("east") + "," + address("west")], "record")
def pids(c): return {n: int(p) for n, p in re.findall(r"^(\w+-\d+)\s+\S+\s+(\d+)", sb(f"local status --dir {c}", True), re.M)}
def same(a, b, fields=(0, 1, 2, 3, 4, 6, 7, 8, 9, 10)):
    view = lambda t, p: p in t and (t[p][0], [t[p][1][i] for i in fields])
    bad = [(p, view(a, p), view(b, p)) for p in sorted(a.keys() | b.keys()) if p != "/zookeeper/config" and view(a, p) != view(b, p)]
    say("TREES", len(a), len(b), "differ in", len(bad), bad[:6])

def check(recorder, old, new, said):
    time.sleep(27); recorder.kill(); recorder.wait(); time.sleep(0.5)
    tree, ops, bad = dump(new), collections.defaultdict(list), collections.Counter()
    Op = collections.namedtuple("Op", "isNew session sent done more")
    for kind, p, session, sent, done, *more in map(str.split, open("record").readlines()[:-1]):
        ops[kind].append(Op(0 <= int(p) - PORTS[new] < 100, session, int(sent), int(done), more))
    os.rename("record", "record-" + new)
    errors = collections.Counter((o.isNew, o.more[0]) for o in ops.pop("error", []))
    every = [o for some in ops.values() for o in some]
    last, first = max(o.sent for o in every if not o.isNew), min(o.done for o in every if o.isNew)
    bad["both served, or a session resumed"] = last >= first
    bad["stolen"] = len(ops["stolen"])
    through = int(re.search(r"through .*?0x([0-9a-f]+)", said)[1], 16)
    stated = float((re.findall(r"up to ([\d.]+) s", said) or [0])[0])
    lost, previous = [], {}
    for o in ops["write"]:
        w, n, name, zxid = o.more
        isLost = name not in tree or tree[name][0] != n or tree[name][1][0] != int(zxid)
        if isLost: lost.append(o)
        bad["wrong last zxid"] += isLost != (not o.isNew and int(zxid) > through)
        bad["name or zxid went back"] += w in previous and (name <= previous[w][0] or int(zxid) <= previous[w][1])
        previous[w] = name, int(zxid)
    span = max(o.sent for o in lost) - min(o.done for o in lost) if lost else 0
    bad["lost more than stated"] = bool(lost) and (stated == 0 or span > 1000 * stated)
    for w in previous:
        a, b, log = tree[w + "/a"], tree[w + "/b"], tree[w + "/log"]
        bad["part of a multi"] += a[0] != b[0] or not a[1][4] == b[1][4] == log[1][9]
    floor, gone = collections.Counter(), set(map(id, lost))
    for _, isWrite, o in sorted([(o.done, 1, o) for o in ops["write"] if id(o) not in gone] + [(o.sent, 0, o) for o in ops["read"]]):
        if isWrite: floor[o.more[0]] = int(o.more[1])
        else: bad["stale or torn read"] += o.more[1] != o.more[2] or int(o.more[1]) < floor[o.more[0]]
    holds = {}
    for o in ops["hold"]: holds.setdefault((o.more[0], int(o.more[1])), [o.done, 0])[1] = o.sent + int(o.more[2])
    for o in ops["release"]: holds[o.more[0], int(o.more[1])][1] = o.done
    order = sorted(holds)
    bad["two holders"] = sum(x[0] == y[0] and holds[y][0] < holds[x][1] for x, y in zip(order, order[1:]))
    bad["a lock never came back"] = 4 - len({o.more[0] for o in ops["hold"] if o.isNew})
    lists, margins = [o for o in ops["members"] if o.isNew], []
    for session, o in {o.session: o for o in ops["alive"] if not o.isNew}.items():
        went = [l.done - o.sent - int(o.more[0]) for l in lists if session not in l.more]
        bad["ephemeral stayed"] += not went
        bad["ephemeral went early"] += bool(went) and went[0] < 0
        margins += went[:1]
    say("VERDICT", dict(+bad) or "ok", f"| {len(every)} answers, {len(ops['write'])} multis, {len(holds)} holds, {len(lost)} lost over {span} ms, stated {stated} s, no service for {first - last} ms, ephemerals late by {margins}", dict(errors))

def planned():
    """Faults under load beside an archiver, a promotion that is killed again and again, and a paused server that wakes afterwards."""
    both(lambda: up("east", "--stores 3 --servers 2 --tls"), lambda: up("west", "--stores 3 --servers 1 --tls"))
    # The nodes keep authorities of their own, but one client must be able to use both clusters.
    shutil.copytree("east/tls/server", "west/tls/server", dirs_exist_ok=True)
    JAVA[1:1] = ["-Dzookeeper." + it for it in ("client.secure=true", "clientCnxnSocket=org.apache.zookeeper.ClientCnxnSocketNetty", "ssl.trustStore.location=east/tls/client-local/ca.crt", "ssl.trustStore.type=PEM", "ssl.keyStore.location=east/tls/client-local/keystore.pem")]
    s, _ = standby(), bg("archive --dir east archive", "archive.log")
    wait("standby-west.log", "Following"); r = record()
    sb("local slow-link --dir west primary --millis 80", True)
    for c in ("east", "west"):
        node = f"store-{rng.randint(1, 3)}"
        sb(f"local kill --dir {c} {node}", True); time.sleep(rng.random() * 2); s.kill(); s = standby(); sb(f"local start --dir {c} {node}", True)
    sb("local kill --dir west server-1", True); sb("local start --dir west server-1")
    east, west = both(lambda: pids("east"), lambda: pids("west"))
    s.send_signal(signal.SIGSTOP); time.sleep(3); os.kill(east["server-2"], signal.SIGSTOP)
    for i in range(5):
        p = bg("promote --dir west", f"promote{i}.log"); wait(f"promote{i}.log", "Stopping", seconds=15); time.sleep(0.15 + 0.25 * i + rng.random() * 0.2)
        p.send_signal(signal.SIGSTOP if i == 3 else signal.SIGKILL); say("interrupted:", text(f"promote{i}.log").splitlines()[-1:])
        if i == 3: paused = p
        if i == 2: os.kill(west["store-1"], 9); os.kill(east["store-2"], 9)
    said = sb("promote --dir west"); time.sleep(2)
    for pid in (s.pid, paused.pid, east["server-2"]): os.kill(pid, signal.SIGCONT)
    check(r, "east", "west", said); say("exits of standby and promote:", s.poll(), paused.poll(), text("promote3.log"))
    both(lambda: sb("local start --dir east server-1"), lambda: sb("backup --dir east old.backup"), lambda: sb("history --archive archive /w/0/a"))

def lost():
    """The link is cut, the primary serves on and then dies. Then the runbook, and the way back."""
    both(lambda: up("east"), lambda: up("west"))
    s = standby(); wait("standby-west.log", "Following"); r = record(); east = pids("east"); time.sleep(5)
    sb("local cut --dir west primary", True); sb("promote --dir west")
    for pid in east.values(): os.kill(pid, 9)
    time.sleep(3); said = sb("promote --dir west --primary-is-down --down-for 3s")
    if rng.random() < 0.5: sb("local kill --dir west server-1", True); sb("local start --dir west server-1", True)
    check(r, "east", "west", said); say("exit of standby:", s.poll())
    sb("local heal --dir west primary", True); sb("local start --dir east store-1"); sb("promote --dir west")
    both(lambda: sb("local start --dir east server-1"), lambda: sb("backup --dir east old.backup"), lambda: sb("standby --dir east --primary west"))
    sb("local down --dir east", True); shutil.rmtree("east"); up("east")
    standby("east", "west"); wait("standby-east.log", "Following"); r = record(); sb("promote --dir west"); time.sleep(4)
    said = both(lambda: sb("promote --dir east"), lambda: sb("promote --dir east"))[0]
    check(r, "west", "east", said); sb("promote --dir west")

LARGE = "--set server.max-request-bytes=8388608"
def shapes():
    """Odd and large nodes in the base and in the stream, and each refusal."""
    both(*[lambda c=c: up(c, LARGE) for c in PORTS])
    both(lambda: zk("fill", "east", "/base", "8"), lambda: zk("make", "north", "/mine"))
    both(*[lambda l=l: sb(l) for l in ("standby --dir north --primary east", "standby --dir west --primary west", "promote --dir east", "standby --dir west --primary nowhere")])
    s = standby(); wait("standby-west.log", "Following")
    zk("fill", "east", "/stream", "8")
    both(*[lambda l=l: sb(l) for l in ("standby --dir west --primary north", "promote --dir west --primary north", "promote --dir west --primary north --primary-is-down", "backup --dir west west.backup", "backup --dir north north.backup", "status --dir west", "status --dir east")])
    sb("restore --dir west north.backup")
    before = dump("east"); sb("promote --dir west"); same(before, dump("west"))
    both(lambda: zk("probe", "west", "/base"), lambda: zk("probe", "west", "/stream"), lambda: sb("restore --dir east north.backup"), lambda: sb("status --dir east"))
    say("exit of standby:", s.poll(), os.listdir("tmp"))

def bases():
    """An upgrade that is not confirmed (OLD is 0.3's command), a base that is interrupted, a dropped backlog, and --off."""
    both(lambda: subprocess.run([os.environ["OLD"], *f"local up --dir east --port {port} --stores 1 --servers 1".split()], capture_output=True), lambda: up("west", "--set cluster.await-import=true"))
    zk("fill", "east", "/old", "1"); sb("standby --dir west --primary east"); sb("local down --dir east", True); up("east")
    sb("standby --dir west --primary east"); sb("upgrade --dir east --confirm", True)
    r = record(); time.sleep(2)
    for i, word in enumerate(("Copying", "Writing", "Verifying")):
        s = standby(); wait("standby-west.log", word); s.kill(); say("killed:", text("standby-west.log").splitlines()[-1:])
        if "Following" in text("standby-west.log"): break
        if i: sb("promote --dir west")
    s = standby(more="--backlog-mb 1"); time.sleep(8); s.send_signal(signal.SIGSTOP)
    zk("fill", "east", "/away", "1"); sb("promote --dir west"); sb("promote --dir west --primary-is-down"); s.kill()
    copies = text("standby-west.log").count("Following"); s = standby(); wait("standby-west.log", "Following", copies + 1)
    sb("standby --primary east --off"); time.sleep(2); say("exit of standby:", s.poll()); sb("promote --dir west")
    s = standby(); wait("standby-west.log", "Following", copies + 2); before = dump("east")
    check(r, "east", "west", sb("promote --dir west"))
    same(*[{p: n for p, n in t.items() if p.startswith(("/old", "/away", "/zoo"))} for t in (before, dump("west"))]); zk("probe", "west", "/old")

def archive():
    """Large values, limits and bans through an archive, a backup and a promotion; restores from two directories; another tree's archive."""
    both(lambda: up("east", LARGE), lambda: up("west", LARGE), lambda: up("north", LARGE))
    sb("ban --dir east --user early --for 1h --force")
    a, s = bg("archive --dir east archive", "archive.log"), standby(); wait("standby-west.log", "Following"); time.sleep(2)
    both(lambda: sb("limit set --dir east --user ann --writes 500 --force"), lambda: sb("ban --dir east --user bob --for 1h --force"), lambda: zk("fill", "east", "/one", "8"))
    os.mkdir("backups"); sb("backup --dir east backups/b", True)
    def faults():
        nonlocal a, s
        for _ in range(3): time.sleep(1.5 + rng.random()); a.kill(); s.kill(); a, s = bg("archive --dir east archive", "archive.log"), standby()
    both(faults, lambda: zk("fill", "east", "/two", "8")); s.kill()
    zk("fill", "east", "/three", "8"); before = dump("east"); at = hex(max(max(n[1][1], n[1][10]) for n in before.values()))
    zk("deleteall", "east", "/two/big8000000"); time.sleep(1)
    sb(f"restore --dir east --archive archive --path /two --at {at} --deleted-until now"); after = dump("east"); same(before, after, (8, 9))
    rules = lambda c: both(lambda: sb("limit list --dir " + c), lambda: sb("ban list --dir " + c))
    sb(f"restore --dir north --archive archive --at {at}"); tree = dump("north"); same(before, tree, (0, 1, 8, 9)); rules("north"); say("cversion", tree["/one/many"][1][5])
    a.kill(); sb("archive --dir north archive"); a = bg("archive --dir east archive", "archive.log")
    for source in ("backups/b", f"--archive archive --at {at}"):
        sb("local down --dir north", True); shutil.rmtree("north"); up("north", LARGE); sb("restore --dir north " + source); rules("north"); say("cversion", dump("north")["/one/many"][1][5])
    sb("promote --dir west"); tree = dump("west"); same(after, tree); rules("west"); say("cversion", tree["/one/many"][1][5], "exit of archive:", a.poll())
    a.kill(); sb("archive --dir west archive"); sb(f"restore --dir east --archive archive --path /two --at {at} --to /copy")

def frozen():
    """Both clusters restart under the standby. Then it and the whole primary freeze, and the promotion by word is killed."""
    both(lambda: up("east"), lambda: up("west"))
    s = standby(); wait("standby-west.log", "Following"); r = record(); time.sleep(3)
    for c in ("east", "west"): sb("local down --dir " + c, True); up(c)
    east, west = both(lambda: pids("east"), lambda: pids("west")); time.sleep(8)
    s.send_signal(signal.SIGSTOP); time.sleep(0.6)
    for pid in east.values(): os.kill(pid, signal.SIGSTOP)
    try:
        for i in range(2):
            p = bg("promote --dir west --primary-is-down", f"promote{i}.log"); wait(f"promote{i}.log", "Going on"); time.sleep(0.53 + 0.02 * i + 0.02 * rng.random())
            p.kill(); say("interrupted:", text(f"promote{i}.log").splitlines()[-2:])
        said = sb("promote --dir west --primary-is-down"); s.send_signal(signal.SIGCONT)
        os.kill(east["store-1"], signal.SIGCONT); sb("promote --dir west")
    finally:
        for pid in east.values(): os.kill(pid, signal.SIGCONT)
    check(r, "east", "west", said); say("exit of standby:", s.poll())

def parted():
    """Nodes are cut off or paused, and the link goes once the promotion has stopped the primary."""
    both(lambda: up("east", "--stores 3 --servers 2"), lambda: up("west", "--stores 3 --servers 1"))
    s = standby(); wait("standby-west.log", "Following"); r = record()
    sb("local slow-link --dir west primary --millis 80", True); time.sleep(5)
    east, west = f"store-{rng.randint(1, 3)}", f"store-{rng.randint(1, 3)}"
    sb("local cut --dir east " + east, True); sb("local pause --dir west " + west, True); time.sleep(8)
    s.kill(); time.sleep(4); sb("local cut --dir east server-2", True)
    p = bg("promote --dir west", "promote.log"); wait("promote.log", "Applying"); p.send_signal(signal.SIGSTOP)
    sb("local cut --dir west primary", True); p.send_signal(signal.SIGCONT); s = standby(); time.sleep(8)
    sb("local resume --dir west " + west, True); sb("local heal --dir west primary", True)
    say("exit of promote:", p.wait(60), text("promote.log")); said = sb("promote --dir west"); time.sleep(2)
    sb("local heal --dir east server-2"); sb("local heal --dir east " + east, True)
    check(r, "east", "west", said); say("exit of standby:", s.poll())

def control():
    """The operator's word is false, so the checker must complain."""
    both(lambda: up("east"), lambda: up("west"))
    s = standby(); wait("standby-west.log", "Following"); r = record(); time.sleep(4); s.kill()
    sb("local cut --dir west primary", True); said = sb("promote --dir west --primary-is-down --down-for 5m"); time.sleep(20)
    for pid in pids("east").values(): os.kill(pid, 9)
    check(r, "east", "west", said)

signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
try: globals()[scenario]()
finally:
    for child in children: child.kill()
    for log in sorted(os.listdir()):
        if re.match(r"(standby|archive).*log$", log): say(log, "\n" + text(log)[-1500:])
    both(*[lambda c=c: sb(f"local down --dir {c}", True) for c in PORTS if os.path.isdir(c)])
    subprocess.run("rm -rf */store-?/", shell=True)
