#!/usr/bin/env python3
"""last.py bin/signalbox 'n=300 each=10; n=4 each=3000 disk=300': rounds in which sessions die and others race their cleanup."""
import asyncio, os, random, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../combining-the-limits")
from lab import *
P = struct.pack
def S(b): b = b.encode() if isinstance(b, str) else b; return P('>i', len(b)) + b
def ACL(p=31): return P('>ii', 1, p) + S('world') + S('anyone')
def stat(b): return dict(zip('czxid mzxid ctime mtime version cversion aversion owner length children pzxid'.split(), struct.unpack('>qqqqiiiqiiq', b[-68:])))
class Client:
    def __init__(s, t=30): s.t, s.id, s.pw, s.xid, s.events, s.zxid, s.w = t, 0, bytes(16), 0, collections.defaultdict(list), 0, None
    async def open(s, port):
        r, s.w = await asyncio.open_connection('127.0.0.1', port); s.heard = now()
        s.w.write(S(P('>iqiq', 0, s.zxid, int(s.t * 1000), s.id) + S(s.pw) + b'\0'))
        b = await s.frame(r); t, id = struct.unpack('>iq', b[4:16])
        if t <= 0: s.w.close(); return None
        s.id, s.pw, s.wait, s.pings, s.closed = id, b[20:36], {}, collections.deque(), False
        s.tasks = [asyncio.create_task(s.read(r)), asyncio.create_task(s.keep())]; return s
    async def frame(s, r): return await r.readexactly(struct.unpack('>i', await r.readexactly(4))[0])
    async def read(s, r):
        try:
            while 1:
                b = await s.frame(r); x, z, e = struct.unpack('>iqi', b[:16])
                if x == -1: s.events[struct.unpack('>i', b[16:20])[0], b[28:].decode()].append(now())
                elif x == -2: s.pings and s.pings.popleft().set_result(0)
                else:
                    s.zxid = max(s.zxid, z); f, check = s.wait.pop(x); check and check(e, b[16:]); f.done() or f.set_result((e, b[16:]))
        except (OSError, EOFError):
            s.closed = True
            for f in [f for f, _ in s.wait.values()] + list(s.pings): f.done() or f.set_result((-4, b''))
    def ping(s): f = asyncio.Future(); s.pings.append(f); s.w.write(S(P('>ii', -2, 11))); return f
    async def keep(s):
        while not s.closed: s.ping(); await asyncio.sleep(1)
    def call(s, op, b, check=None):
        s.xid += 1; f = asyncio.Future()
        if s.closed: f.set_result((-4, b'')); return f
        s.wait[s.xid] = f, check; s.w.write(S(P('>ii', s.xid, op) + b)); return f
    def create(s, p, flags=0, data=b''): return s.call(19 if flags == 4 else 1, S(p) + S(data) + ACL() + P('>i', flags))
    def exists(s, p, w=0, check=None): return s.call(3, S(p) + bytes([w]), check)
    def cut(s): [t.cancel() for t in s.tasks]; s.w.transport.abort(); s.closed = True
async def must(*fs):
    for e, _ in await asyncio.gather(*fs): assert e == 0, e
async def until(t): await asyncio.sleep(max(0, t - now()))
G = asyncio.gather
async def play(c, no, n=300, each=10, t=6, disk=0, back=.3, lo=1.0, hi=2.2, sets=1, acls=0, quota=1, watch=1, fault='', at=1.5, close=0, pad=0, dirs=8, hot=0, data=3, boxes=0, limits=0):
    ports, root, bad = [2181, 2182, 2183], '/r%d' % no, collections.defaultdict(list)
    safe = ports[:2] if 'server' in fault else ports
    pool = [await Client().open(safe[i % len(safe)]) for i in range(6)]; a, steady = pool[0], pool[1]
    parents = ['%s/d%d' % (root, i) for i in range(dirs)]; await must(a.create(root), *[a.create(p, 4 * boxes) for p in parents])
    q = '/zookeeper/quota' + root
    if quota: await must(a.create(q), a.create(q + '/zookeeper_limits', 0, 'count=9000000,bytes=900000000')); await a.create(q + '/zookeeper_stats', 0, 'count=0,bytes=0')
    owners = await G(*[Client(t).open(safe[i % len(safe)]) for i in range(n)])
    for i, o in enumerate(owners):
        o.box = '%s/c%d' % (root, i); o.paths = ['%s/%s%d-%d' % (parents[j % dirs] if j else o.box, 'x' * pad, i, j) for j in range(each)]; o.alive = False
    await G(*[must(o.create(o.box, 4), *[o.create(p, 1, b'a' * data) for p in o.paths]) for o in owners])
    owner = {p: o for o in owners for p in o.paths}; paths = list(owner)
    await must(steady.call(106, S(root) + P('>i', 1)))
    if disk:
        [c.slow_disk(s, disk) for s in c.stores]
        for _ in range(6): await G(*[x.call(5, S(root) + S('') + P('>i', -1)) for x in pool[:3]])
    async def die(o):
        o.tasks[1].cancel(); await asyncio.sleep(1.1); o.sent = now(); assert await o.ping() == 0; o.got = now(); close or o.cut()
    await G(*map(die, owners)); t0 = min(o.sent for o in owners) + (0 if close else t); end = t0 + 4.5; before = ticks()
    async def come(o):
        if close:
            await until(t0 + random.uniform(.5, 2)); p = o.paths[-1] + 'z'; owner[p] = o; o.paths.append(p); o.sent = now() - t
            await must(o.create(p, 1, b'abc'), o.call(-11, b'')); o.cut()
        else:
            if random.random() >= back: return
            await until(o.sent + t + random.uniform(lo, hi)); o.tried = now() - o.sent - t
            while 1:
                try: o.alive = bool(await o.open(random.choice(safe))); break
                except (OSError, EOFError): await asyncio.sleep(.2)
        if not o.alive and (await pool[2].call(9, S('/')), await pool[2].exists(o.paths[-1]))[1][0] == 0: bad['told before its znodes went'].append(o.paths[-1])
    armed, late = [], []
    async def one_shots(w):
        mine = random.sample(paths, min(len(paths), 500)); await until(t0)
        async def one(p):
            await until(t0 + random.uniform(.3, 3))
            if (await w.exists(p, 1))[0] == 0: armed.append((w, p))
        await G(*map(one, mine))
    async def poll(w):
        def check(p): return lambda e, _: e == -101 and (2, p) not in w.events and bad['vanished before its event'].append(p)
        await until(t0 + 1)
        while now() < end: p = random.choice(paths); await w.exists(p, 0, check(p)); await asyncio.sleep(.003)
    async def listener():
        w = await Client().open(random.choice(safe)); pool.append(w); d = random.choice(parents); await until(t0 + random.uniform(.5, 2.2))
        await must(w.call(106, S(d) + P('>i', 1))); e, b = await w.call(8, S(d) + b'\0'); i = 4
        while i < len(b): k = struct.unpack('>i', b[i:i + 4])[0]; late.append((w, d + '/' + b[i + 4:i + 4 + k].decode())); i += 4 + k
    async def meddle(acl):
        w = await Client().open(random.choice(safe)); pool.append(w); await until(t0 - 1); mine = paths[:hot or None]
        while now() < end + 3 * bool(hot):
            p = random.choice(mine)
            await (w.call(7, S(p) + ACL(random.choice([31, 23])) + P('>i', -1)) if acl else w.call(5, S(p) + S('y' * random.randrange(200)) + P('>i', -1))); await asyncio.sleep(.01)
    async def relimit():
        w = await Client().open(random.choice(safe)); pool.append(w); await until(t0 - 1); node = S(q + '/zookeeper_limits')
        while now() < end:
            text = 'count=%d,bytes=900000000' % random.randrange(10**6, 10**7)
            if limits == 1: await must(w.call(5, node + S(text) + P('>i', -1)))
            else: await must(w.call(2, node + P('>i', -1))); await must(w.create(q + '/zookeeper_limits', 0, text))
    closes = [0]
    async def closer():
        await until(t0 - 1)
        while now() < end:
            w = await Client().open(random.choice(safe)); await must(w.create('/closer', 3)); began = now(); await must(w.call(-11, b'')); closes.append(now() - began); w.cut(); await asyncio.sleep(.05)
    async def hurt():
        if not fault: return
        how, node = fault.split(':'); await until(t0 + at)
        if how == 'flap':
            while now() < end - 1: c.kill(node, how=signal.SIGSTOP); await asyncio.sleep(.9); c.kill(node, how=signal.SIGCONT); await asyncio.sleep(.05)
        elif how == 'kill': c.processes[node].kill(); await asyncio.sleep(3); c.start(node)
        else: c.kill(node, how=signal.SIGSTOP); await asyncio.sleep(float(how)); c.kill(node, how=signal.SIGCONT)
    await G(*map(come, owners), *([one_shots(w) for w in pool[3:6]] + [poll(steady)] + [listener() for _ in range(4)] if watch else []), *[meddle(0) for _ in range(sets)], *[meddle(1) for _ in range(acls)], *[relimit() for _ in range(bool(limits))], hurt(), closer())
    dead = [p for p in owner if not owner[p].alive]
    while any((2, p) not in steady.events for p in dead) and now() < t0 + 25: await asyncio.sleep(.2)
    cpu = cpu_since(before); [c.slow_disk(s, 0) for s in c.stores]; await asyncio.sleep(1); await G(*[w.call(9, S('/')) for w in pool]); await G(*[w.exists('/') for w in pool])
    took = sorted(steady.events[2, p][0] - owner[p].sent - t for p in dead if (2, p) in steady.events) or [0]
    if took[0] < 0: bad['early'].append(took[0])
    if took[-1] > 5: bad['late'].append(took[-1])
    for w, p in late + [(steady, p) for p in owner]:
        if len(w.events.get((2, p), ())) != (not owner[p].alive): bad['persistent events'].append((p, w is steady, w.closed, w.events.get((2, p))))
    for w, p in armed:
        k = len(w.events.get((2, p), ())) + len(w.events.get((3, p), ()))
        if k > 1 or (k == 0 and not owner[p].alive): bad['one-shot'].append((p, k, w.closed))
    live = [p for p in owner if owner[p].alive]; found = await G(*[a.exists(p) for p in live])
    bad['lost znode'] = [p for p, (e, _) in zip(live, found) if e]; size = sum(stat(b)['length'] for e, b in found if not e)
    made, left = [collections.Counter(p.rsplit('/', 1)[0] for p in l) for l in (owner, live)]
    for d in parents * (not boxes):
        st = stat((await a.exists(d))[1])
        if (st['children'], st['cversion']) != (left[d], 2 * made[d] - left[d]): bad['stat'].append((d, st, made[d], left[d]))
    for i in range(40):
        all_boxes = [o.box for o in owners] + parents * boxes; wrong = [d for d, (e, _) in zip(all_boxes, await G(*map(a.exists, all_boxes))) if (e == 0) != (left[d] > 0 or not made[d])]
        if not wrong: break
        await asyncio.sleep(.2)
    bad['containers'], mended = wrong, 0
    want = 'count=%d,bytes=%d' % (1 + sum(left[d] > 0 or not made[d] or not boxes for d in parents) + len(live) + sum(o.alive for o in owners), size)
    while quota:
        got = (await a.call(4, S(q + '/zookeeper_stats') + b'\0'))[1][4:-68].decode()
        if got == want: break
        mended += 1; await asyncio.sleep(1)
        if mended > 25: bad['quota'].append((got, want)); break
    tried = [o for o in owners if hasattr(o, 'tried')]; bad['expired early'] = [o.tried for o in tried if not o.alive and o.tried < -.2]
    bad = {k: (len(v), v[:2]) for k, v in bad.items() if v}
    say('gone T+%.2f..%.2f' % (took[0], took[-1]), 'back %d/%d' % (sum(o.alive for o in tried), len(tried)), 'slowest close %.2f' % max(closes), 'watches', len(armed), len(late), 'quota mended after', mended, cpu, bad or 'ok', c.dead() or '')
    await G(*[o.call(-11, b'') for o in owners + pool]); [o.cut() for o in owners + pool]
    if 'kill' in fault: c.await_service()
    return bad
class Mixed(Cluster):
    def start(self, node):
        import lab
        lab.BIN = os.environ['OLD'] if node in os.environ.get('OLD_NODES', '').split() else BIN
        super().start(node)
def run():
    os.environ['JAVA_MORE'] = '-XX:TieredStopAtLevel=1'; options = ['server.loops=1']
    if os.environ.get('FDB'):
        os.environ['PATH'] += ':' + os.environ['FDB']; file = DIR + '/fdb.cluster'; open(file, 'w').write('a:b@127.0.0.1:4500\n')
        start(['fdbserver', '-p', '127.0.0.1:4500', '-C', file, '-d', DIR + '/fdb', '-L', DIR], CORES, stdout=subprocess.DEVNULL); proxies = [start(['fdbserver', '-p', '127.0.0.1:450%d' % i, '-C', file, '-d', DIR + '/p%d' % i, '-L', DIR, '-c', k], CORES, stdout=subprocess.DEVNULL) for i, k in ((1, 'commit_proxy'), (2, 'commit_proxy'))]; time.sleep(3); sh('fdbcli -C %s --exec "configure new single ssd commit_proxies=2"' % file)
        options += ['foundationdb.cluster-file=' + file]; os.environ['LD_LIBRARY_PATH'] = os.environ['FDB'] + '/../lib'
    c = Mixed(CORES, [CORES] * 3, stores=0 if os.environ.get('FDB') else setting('STORES', 3), heap='1g', memory='1g', options=options); found = False
    if os.environ.get('FDB'): c.processes['proxy-1'] = proxies[0]; open(DIR + '/proxy-1.log', 'w')
    for no, line in enumerate(sys.argv[2].split(';')):
        say('>', line); how = {k: v if k == 'fault' else eval(v) for k, v in (w.split('=') for w in line.split())}
        try: found |= bool(asyncio.run(asyncio.wait_for(play(c, no, **how), 90)))
        except Exception: traceback.print_exc(); [c.slow_disk(s, 0) for s in c.stores]
    c.complaints(1); return found
main(run)
