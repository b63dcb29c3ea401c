#!/usr/bin/env python3
"""Random faults under a checked load. It has found nothing so far, and takes longer than the other scripts.

SHAPE is three, combined, voters5, copies5, six, resize or one. SEED and MINUTES are numbers. FAULTS lists the faults to draw,
of which `damage` is not drawn otherwise. OLD is the launcher of 0.5, to upgrade from. FS=ext4 or xfs puts each disk on a loop device.
"""
import os, sys
sys.dont_write_bytecode = True
from load import *
SHAPE, SEED, MINUTES = os.environ.get("SHAPE", "three"), int(os.environ.get("SEED", 1)), float(os.environ.get("MINUTES", 8))
R = random.Random(SEED); OLD = os.environ.get('OLD')
JAVA = "-Xmx700m -XX:TieredStopAtLevel=1"

def use_real_fs(rig, nodes):
    import fcntl, mmap
    fs, opts = os.environ["FS"], os.environ.get("OPTS", "discard")
    def mount(n): sh("mount", "-o", "loop," + opts, f"{rig.root}/image-{n}", rig.volume(n))
    for n in nodes:
        os.makedirs(rig.volume(n)); os.makedirs(f"{rig.root}/undo-{n}")
        with open(f"{rig.root}/image-{n}", "wb") as f: f.truncate(3 << 30)
        sh("mkfs." + fs, "-q", f"{rig.root}/image-{n}"); mount(n)
        with open(f"{rig.root}/control-{n}", "w+b") as file:
            file.truncate(64); rig.controls[n] = mmap.mmap(file.fileno(), 64)
    def power_off(*ns, lost=1):
        live = [n for n in ns if rig.runs(n)]
        for n in live: rig.send(n, signal.SIGSTOP)
        for n in ns:
            fd = os.open(rig.volume(n), os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)); os.close(fd)
        rig.kill(*ns)
        for n in ns:
            rig.forget_mark(n); sh("umount", rig.volume(n)); mount(n)
            for u in os.scandir(f"{rig.root}/undo-{n}"): os.unlink(u.path)
    rig.power_off = power_off

def scenario(rig):
    nodes = {"three": [1, 2, 3], "combined": [1, 2, 3], "voters5": [1, 2, 3, 4, 5], "copies5": [1, 2, 3, 4, 5], "six": [1, 2, 3, 4, 5, 6], "one": [1], "resize": [1, 2, 3]}[SHAPE]
    rig.configure(nodes, **{"voters5": dict(store_voters=5), "copies5": dict(store_copies=5)}.get(SHAPE, {}))
    if os.environ.get("FS"): use_real_fs(rig, nodes)
    servers = [1] if SHAPE == "one" else [1, 2, 3] if SHAPE == "combined" else [1, 2]
    for n in nodes:
        more = dict(store_holds__data="false") if SHAPE == "voters5" and n > 3 else {}
        if SHAPE == "combined": more = dict(role="combined", server_zone=f"z{n}", store_zone=f"z{n}", store_memory="320m")
        if OLD: more["launcher"] = OLD
        rig.start(n, store_shard__loops=R.choice([1, 2, 4]), java=JAVA if SHAPE != "combined" else "-XX:TieredStopAtLevel=1", **more)
    if SHAPE != "combined":
        for s in servers: rig.start_server(s, launcher=OLD, java="-Xmx400m -XX:TieredStopAtLevel=1")
    need(until(lambda: rig.ready(*nodes), 120), "no start " + rig.log(1)[-1500:])
    load = Load(servers, [(20, 100, 0.01)] * 5 + [(300, 60000, 0.04)], watched=True)
    snaps = {}
    commands = []
    def ips(n): return [f"127.0.1.{n}"] + ([f"127.0.2.{n}"] if SHAPE == "combined" else [])
    everyone = lambda: [f"127.0.1.{n}" for n in nodes] + [f"127.0.2.{s}" for s in servers]
    cuts = []
    paused = set()
    def pick(): return rig.leader() if R.random() < 0.4 and rig.leader() in nodes else R.choice(nodes)
    def off(*ns):
        lost = R.choice([1.0, 1.0, 0.5, 0.1]); rig.power_off(*ns, lost=lost); paused.difference_update(ns); return lost
    end = time.time() + MINUTES * 60
    next_id = max(nodes) + 1
    episode, confirmed = 0, None if OLD else -1
    while time.time() < end and not (OLD and confirmed is not None and episode > confirmed + 2):
        episode += 1
        if confirmed is None and episode <= 4:
            for n in nodes: rig.options[n]["launcher"] = R.choice([OLD, rig.signalbox, rig.signalbox])
            if episode == 2: rig.kill("server-1", how=signal.SIGTERM); rig.start_server(1, java=JAVA)
            if episode in (1, 3):
                rig.power_off(*nodes)
                for n in nodes: rig.start(n)
                say("cold start", [rig.options[n]["launcher"] == OLD for n in nodes], load.flows(60), until(lambda: rig.ready(*nodes), 60))
        elif confirmed is None and episode == 5:
            for n in nodes:
                rig.options[n]["launcher"] = rig.signalbox
                rig.kill(n, how=signal.SIGTERM); rig.start(n); until(lambda: rig.ready(*nodes), 60)
            rig.kill("server-2", how=signal.SIGTERM); rig.start_server(2, java=JAVA); until(lambda: rig.http(7202, "/ready"), 60)
        load.shapes[5] = (300, 60000, R.choice([0.02, 0.02, 0.04, 0.3]))
        for n in nodes: rig.disk(n, R.choice([0, 1, 3, 10]))
        time.sleep(R.uniform(1, 3))
        may_lose = 0 if SHAPE == "one" else 2 if SHAPE == "copies5" else 1
        losers, removed = set(), None
        if confirmed is None and episode >= 5:
            say("confirm"); commands.append(rig.begin_command("upgrade", "--confirm"))
            logs = lambda: sum(rig.log(n).count("Raising the store's format") for n in nodes)
            say("raised", until(logs, 10, 0.005))
        if SHAPE == "resize":
            holders = [n for n in nodes if rig.options[n].get("store_holds__data") != "false"]
            choices = (["add"] * 3 if len(nodes) < 6 else []) + (["remove"] * 2 if len(nodes) > 3 else []) + (["voters 5", "voters 3", "copies 5", "copies 3", "voters 5"] if len(nodes) >= 5 else [])
            what = R.choice(choices)
            if what == "add":
                for _ in range(R.choice([1, 2])):
                    if len(nodes) < 6:
                        data = R.choice(["true", "true", "false"]); say("add", next_id, "data", data)
                        rig.start(next_id, java=JAVA, store_holds__data=data); nodes.append(next_id); next_id += 1
                rig.configure(nodes); time.sleep(R.uniform(1, 5))
            elif what == "remove":
                removed = pick(); say("remove", removed); commands.append(rig.begin_command("remove", rig.address(removed)))
            else:
                say(what); commands.append(rig.begin_command(*what.split()))
            time.sleep(R.uniform(1, 4))
        for _ in range(R.choice([1, 2, 3, 4, 5])):
            n, f = pick(), R.choice(os.environ.get("FAULTS", "kill power power powers allpower term pause cut oneway servercut slow stall stall stallpower wipe old snap start start heal eio").split())
            note = ""
            if f == "kill": rig.kill(n); paused.discard(n)
            elif f == "power": note = off(n)
            elif f == "powers": ns = R.sample(nodes, min(2, len(nodes))); note = (ns, off(*ns))
            elif f == "allpower":
                for m in nodes: rig.disk(m, R.choice([5, 30, 200]), R.choice([ORDER, SECTIONS]))
                time.sleep(0.5); note = off(*nodes)
            elif f == "term" and rig.runs(n) and n not in paused:
                t = time.time(); note = rig.kill(n, how=signal.SIGTERM), round(time.time() - t, 1)
                if R.random() < 0.5: off(n)
            elif f == "pause" and rig.runs(n): rig.send(n, signal.SIGSTOP); paused.add(n)
            elif f == "cut": cuts += [p for a in ips(n) for b in everyone() if b not in ips(n) for p in ((a, b), (b, a))]; rig.cut(*cuts)
            elif f == "oneway": note = m = R.choice(nodes); cuts += [(f"127.0.1.{n}", f"127.0.1.{m}")] if m != n else []; rig.cut(*cuts)
            elif f == "servercut": note = s = R.choice(servers); cuts += [(f"127.0.{1 if SHAPE == 'combined' else 2}.{s}", f"127.0.1.{n}")]; rig.cut(*cuts)
            elif f == "slow": note = ms = R.choice([30, 100, 400]); rig.disk(n, ms)
            elif f == "stall": note = k = R.choice([(ORDER,), (SECTIONS,), (CHECKPOINTS,), (NAMES,), ()]); rig.disk(n, HANG, *k)
            elif f == "eio" and rig.runs(n) and n not in paused:
                note = k = R.choice([ORDER, SECTIONS]); rig.disk(n, FAIL, k); until(lambda: not rig.runs(n), 1.5); note = k, rig.kill(n); rig.disk(n, 0)
            elif f == "stallpower":
                ns = R.sample(nodes, R.randint(1, len(nodes))); note = [(m, R.choice([ORDER, SECTIONS])) for m in ns]
                for m, k in note: rig.disk(m, HANG, k)
                time.sleep(R.choice([0.02, 0.1, 0.5])); off(*R.choice([ns, nodes]))
            elif f == "wipe" and len(losers | {n}) <= may_lose: rig.wipe(n); paused.discard(n); losers.add(n)
            elif f == "old" and snaps and len(losers | {n := R.choice(list(snaps))}) <= may_lose:
                rig.wipe(n); paused.discard(n); losers.add(n); os.rename(snaps.pop(n), rig.dir(n))
            elif f == "damage" and len(losers | {n}) <= may_lose and os.path.isdir(rig.dir(n)):
                if R.random() < 0.5: rig.disk(n, HANG, R.choice([ORDER, SECTIONS])); time.sleep(0.1)
                off(n) if R.random() < 0.5 else rig.kill(n); paused.discard(n); losers.add(n); note = []
                for _ in range(R.choice([1, 1, 2, 4])):
                    files = sorted(glob.glob(rig.dir(n) + "/" + R.choice(["order*", "order*", "sections*", "sections*", "partition*", "committed", "identity", "*"])))
                    if not files: continue
                    how = R.choice("flip head zero truncate delete deleteall stale".split()); path = R.choice(files[-3:] if R.random() < 0.6 else files)
                    size = os.path.getsize(path); note.append((how, os.path.basename(path)))
                    with open(path, "r+b") as file:
                        at = R.randrange(max(1, min(size, 40) if how == "head" else len(file.read().rstrip(b"\0"))))
                        if how in ("flip", "head") and size: os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << R.randrange(8)]), at)
                        elif how == "zero": os.pwrite(file.fileno(), bytes(4096), at & ~4095)
                        elif how == "truncate": file.truncate(R.choice([0, at]))
                    if how == "delete": os.unlink(path)
                    if how == "deleteall": [os.unlink(it) for it in files]
                    if how == "stale": shutil.copyfile(R.choice([it for it in files if it != path] or ["/dev/null"]), path)
            elif f == "snap" and n not in snaps and os.path.isdir(rig.dir(n)) and len(snaps) < 2:
                off(n); snaps[n] = rig.dir(n) + ".old"; os.rename(rig.dir(n), snaps[n]); sh("cp", "-a", snaps[n], rig.dir(n))
            elif f == "start":
                note = [m for m in nodes if f"store-{m}" not in rig.processes]
                for m in note: rig.disk(m, 1); rig.start(m)
                time.sleep(R.uniform(1, 4) if note else 0)
            elif f == "heal":
                cuts = []; rig.cut()
                for m in nodes: rig.disk(m, 1)
            else: continue
            say("  ", f, n, note)
            time.sleep(R.choice([0, 0.05, 0.3, 1, 3]))
        cuts = []; rig.cut()
        for n in paused: rig.send(n, signal.SIGCONT)
        paused.clear()
        for n in nodes:
            rig.disk(n, 1)
            if f"store-{n}" not in rig.processes: rig.start(n)
        t = time.time()
        flowed = load.flows(60); t1 = time.time() - t
        for c in commands:
            code, text = rig.end_command(c); say("   command:", code, text[-250:].replace("\n", " | "))
            if confirmed is None and code == 0: confirmed = episode
            if removed and code:
                code, text = rig.command("remove", rig.address(removed)); say("   again:", code, text[-250:].replace("\n", " | "))
            if removed and (code == 0 or rig.address(removed) not in rig.command("status")[1]):
                until(lambda: not rig.runs(removed), 10); say("   removed node exits", rig.kill(removed)); nodes.remove(removed); rig.wipe(removed); rig.configure(nodes)
                if removed in snaps: shutil.rmtree(snaps.pop(removed))
        commands.clear()
        ok = flowed and until(lambda: rig.ready(*nodes) or rig.exited(), 90) and not rig.exited() and (SHAPE == 'one' or until(rig.is_well, 90))
        say(f"healed: writes after {t1:.1f} s, well after {time.time() - t:.1f} s, gaps {load.take_gaps()}, leader {rig.leads()[-1]}; {load}")
        if not ok or rig.exited() or load.wrong:
            say("PROBLEM", rig.exited(), rig.status())
            for name in rig.exited(): say(name, rig.log(name)[-2500:])
            if not ok and not rig.exited() or load.wrong:
                say(rig.root); time.sleep(int(os.environ.get("HOLD", 0))); return True
            for name in rig.exited():
                rig.kill(name); k = int(name.split("-")[1])
                rig.start(k) if name.startswith("store") else rig.start_server(k, java="-Xmx400m -XX:TieredStopAtLevel=1")
            need(until(rig.is_well, 90), "not well after restart " + rig.status())
        if R.random() < 0.4: need(load.verify(R.choice(servers)), "verify")
    for s in servers: load.verify(s)
    say(load)
    return bool(load.wrong)
run(scenario, int(MINUTES * 60 + 900))
