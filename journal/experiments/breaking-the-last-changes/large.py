"""large.py SERVERS SECONDS SEED SESSIONS [TLS_DIR]: pipelines large writes and reads, and checks every byte.

A session alone writes its own eight znodes, so it knows what each read must give. It also reads those of the others,
whose values name their writer's seed. Some sessions read slowly, and all cut their connections now and then.
"""
import collections, multiprocessing, os, random, socket, ssl, struct, sys, threading, time

servers, seconds, seed, sessions = sys.argv[1].split(','), *map(int, sys.argv[2:5])
SIZES = [16, 100, 2000, 16 << 10, 48 << 10, 96 << 10, 128 << 10, 256 << 10, 320 << 10, 384 << 10, 512 << 10, 1000000]
KEYS, ACL = int(os.environ.get('KEYS', 8)), struct.pack('>iii5si6s', 1, 31, 5, b'world', 6, b'anyone')
def blob(data): return struct.pack('>i', len(data)) + data
def path(owner, key): return blob(f'/large{seed}-{owner}-{key}'.encode())
def value(owner, key, tag):
    rng = random.Random(f'{seed} {owner} {key} {tag}')
    return struct.pack('>q', tag) + rng.randbytes(max(0, rng.choice(SIZES) + rng.randint(-200, 200)))

def session(me):
    rng, counts, end = random.Random(seed * 1000 + me), collections.Counter(), time.time() + seconds
    ident, password, zxid, tag = 0, bytes(16), 0, 0
    may_be, seen, is_last = {key: {0} for key in range(KEYS)}, {}, False
    def wrong(*what): counts['WRONG'] += 1; print('WRONG', me, *what, flush=True)
    while time.time() < end + 120:
        sock, doubt = None, []
        try:
            sock = socket.create_connection(rng.choice(servers).split(':'), 30)
            if len(sys.argv) > 5:
                tls = ssl.create_default_context(cafile=sys.argv[5] + '/ca.crt')
                tls.check_hostname = False
                tls.load_cert_chain(sys.argv[5] + '/tls.crt', sys.argv[5] + '/tls.key')
                sock = tls.wrap_socket(sock)
            def read(n):
                data = bytearray()
                while len(data) < n:
                    if not (more := sock.recv(min(n - len(data), 1 << 16))): raise OSError('closed')
                    data += more
                    if me % 3 == 0 and rng.random() < 0.01: time.sleep(rng.random() * 0.3)
                return bytes(data)
            def frame(): return read(int.from_bytes(read(4), 'big'))
            sock.sendall(blob(struct.pack('>iqiq', 0, zxid, 40000, ident) + blob(password) + b'\0'))
            _, timeout, ident, _, password = struct.unpack_from('>iiqi16s', frame())
            if timeout <= 0: ident, password = 0, bytes(16); counts['expired'] += 1; continue
            plan = [('create', me, key, 0) for key in range(KEYS)] if not counts['created'] else []
            plan += [('get', me, key, 0) for key in range(KEYS)]
            while True:
                is_last = time.time() > end
                if is_last: plan += [('get', me, key, 0) for key in range(KEYS)]
                # Writes come first, so that a server which stops reading cannot stop this one thread.
                for _ in range(0 if is_last else rng.choice([0, 1, 4, 16])): tag += 1; plan.append(('set', me, rng.randrange(KEYS), tag))
                for _ in range(rng.choice([1, 8, 40])): plan.append(('get', rng.choice([me, rng.randrange(sessions)]), rng.randrange(KEYS), 0))
                out = b''.join(blob(struct.pack('>ii', xid + 1, {'create': 1, 'get': 4, 'set': 5}[op]) + path(owner, key) + (
                    b'\0' if op == 'get' else blob(value(owner, key, t)) + (ACL + bytes(4) if op == 'create' else b'\xff' * 4)))
                    for xid, (op, owner, key, t) in enumerate(plan))
                doubt = list(plan)
                if not is_last and rng.random() < 0.03: sock.sendall(out[:rng.randrange(len(out))]); raise OSError('cut')
                sock.sendall(out)
                cut_at = rng.randrange(len(plan)) if not is_last and rng.random() < 0.03 else -1
                for xid, (op, owner, key, t) in enumerate(plan):
                    if xid == cut_at: raise OSError('cut')
                    reply = frame()
                    got, at, error = struct.unpack_from('>iqi', reply)
                    if got != xid + 1 or at < zxid: wrong('order', got, xid + 1, at, zxid)
                    zxid = at
                    doubt.pop(0)
                    if error:
                        if (op, error) == ('create', -110) or (error == -101 and owner != me): continue
                        wrong('error', op, error)
                    elif op == 'set': may_be[key] = {t}
                    elif op == 'get':
                        n, has = struct.unpack_from('>iq', reply, 16)
                        if reply[20:20 + n] != value(owner, key, has) or len(reply) != 88 + n: wrong('bytes', owner, key, has, n)
                        if has < seen.get((owner, key), 0): wrong('went back', owner, key, has)
                        seen[owner, key] = has
                        if owner == me:
                            if has not in may_be[key]: wrong('stale', key, has, may_be[key])
                            may_be[key] = {has}
                        counts['MB read'] += n / 1e6
                    counts[op] += 1
                counts['created'], plan = 1, []
                if is_last: counts['finished'] = 1; return counts
        except OSError as failure:
            counts['cut' if str(failure) == 'cut' else 'timed out' if isinstance(failure, TimeoutError) else 'lost link'] += 1
            for op, _, key, t in doubt:
                if op == 'set': may_be[key].add(t)
            time.sleep(0 if str(failure) == 'cut' else 0.3)
        finally:
            if sock: sock.close()
    wrong('never finished')
    return counts

with multiprocessing.Pool(sessions) as pool: total = sum(pool.map(session, range(sessions), 1), collections.Counter())
print({name: round(n) for name, n in sorted(total.items())})
sys.exit(total['WRONG'] > 0)
