"""stock.py first|last SERVERS | stock.py run SERVERS STOP_FILE | stock.py check RECORD...

Kazoo's share of the stock clients' work, and the checker for all four. Each client prints one line
for each answer: CLIENT WHAT KEY SENT GOT VALUE, with the times of the machine's monotonic clock.
"""
import bisect, collections, os, random, sys, threading, time

KEYS, now = ['r0', 'r1', 'r2', 'a', 'b', 'q'], time.monotonic_ns


def work(servers, stop_file):
    from kazoo.client import KazooClient
    from kazoo.exceptions import BadVersionError, KazooException, LockTimeout
    zk = KazooClient(servers, timeout=20, connection_retry=dict(max_tries=-1, max_delay=0.5))
    zk.start(90)
    lock = zk.Lock('/stock/kazoo-lock')
    while not os.path.exists(stop_file):
        time.sleep(0.02)
        key, move, sent, write = random.choice(KEYS[:3]), random.randrange(5), now(), None
        say = lambda what, key, value: sys.stdout.write(f'kazoo {what} {key} {sent} {now()} {value}\n')
        try:
            if move == 0:
                say('set', write := key, zk.set('/stock/' + key, b'kazoo').version)
            elif move == 1:
                say('get', key, zk.get('/stock/' + key)[1].version)
            elif move == 2:
                both, write = zk.transaction(), 'a'
                both.set_data('/stock/a', b''), both.set_data('/stock/b', b'')
                a, b = both.commit()
                say('set', 'a', a.version)
                say('pair' if (a.version, a.mzxid) == (b.version, b.mzxid) else 'WRONG', 'b', b.version)
            elif move == 3:
                path = zk.create('/stock/q/n', ephemeral=True, sequence=True)
                say('name', 'q', int(path[-10:]))
                zk.delete(path)
            elif lock.acquire(timeout=2):
                try:
                    own, version = f'{lock.path}/{lock.node}', zk.get('/stock/kazoo-lock')[1].version
                    time.sleep(0.01)
                    guarded = zk.transaction()
                    guarded.check(own, 0), guarded.set_data('/stock/kazoo-lock', b'', version)
                    result = guarded.commit()[1]
                    if not isinstance(result, Exception) or isinstance(result, BadVersionError):
                        say('WRONG' if isinstance(result, Exception) else 'held', 'kazoo-lock', version)
                finally:
                    zk.retry(lock.release)
        except LockTimeout:
            pass
        except KazooException as failure:
            say('failed', key if move == 0 else write, type(failure).__name__)
    zk.stop()


def check(files):
    lines = [line.split() for name in files for line in open(name)]
    wrong = [line for line in lines if line[1] == 'WRONG']
    by_key = collections.defaultdict(list)
    for client, what, key, sent, got, value in lines:
        if what in ('set', 'get', 'name', 'held', 'last'):
            by_key[key].append((int(got), int(sent), int(value), what, client))
    for key, answers in by_key.items():
        answers.sort()
        times, highest, made = [a[0] for a in answers], [-1], [a[2] for a in answers if a[3] in ('set', 'name', 'held')]
        for answer in answers:
            highest.append(max(highest[-1], answer[2]))
        for got, sent, value, what, client in answers:
            known = highest[bisect.bisect_left(times, sent)]
            if value < known or (value == known and what not in ('get', 'last')):
                wrong.append([client, 'stale', what, key, value, known])
            unanswered = what == 'last' and sum(line[1:3] == ['failed', key] for line in lines)
            if what == 'last' and not len(made) <= value <= len(made) + unanswered:
                wrong.append([key, 'ended at version', value, 'after', len(made), 'acknowledged and', unanswered])
        if len(set(made)) < len(made):
            wrong.append([key, 'gave a version or a name twice'])
    for client in ('kazoo', 'go', 'node', 'curator'):
        done = collections.Counter(line[1] + (':' + line[5] if line[1] == 'failed' else '') for line in lines if line[0] == client)
        print(client, dict(done))
        wrong += [] if done['set'] else [[client, 'did nothing']]
    print(len(wrong), 'wrong', wrong[:10])
    return bool(wrong)


if sys.argv[1] == 'check':
    sys.exit(check(sys.argv[2:]))
elif sys.argv[1] == 'run':
    workers = []
    for _ in range(3):
        (worker := threading.Thread(target=work, args=sys.argv[2:])).start()
        workers.append(worker)
    for worker in workers:
        worker.join()
else:  # 'first' makes the nodes, and 'last' reads them once every client has ended.
    from kazoo.client import KazooClient
    zk = KazooClient(sys.argv[2], timeout=40, command_retry=dict(max_tries=-1, max_delay=0.5))
    zk.start(90)
    for key in KEYS + ['kazoo-lock', 'curator-count'] if sys.argv[1] == 'first' else []:
        zk.retry(zk.ensure_path, '/stock/' + key)
    for key in KEYS[:4] if sys.argv[1] == 'last' else []:
        print('end last', key, now(), 2 ** 62, zk.retry(zk.get, '/stock/' + key)[1].version)
    zk.stop()
