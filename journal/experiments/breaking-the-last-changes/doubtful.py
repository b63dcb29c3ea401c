"""doubtful.py GO_PROGRAM SERVERS FIRST_SEED TRIALS LANES: stock Go and Node.js behind a proxy that loses their first call.

Each trial fires watches, cuts the client off three times, and sends each connection to a random server. It may cut those
too. BETWEEN is a command to run after a server's hang-up, with that server as its argument.
With REFUSALS, up to so many connections fail after a hang-up, and Node.js queues a list for each. Prints a line for each trial.
"""
import collections, concurrent.futures, os, random, re, socket, struct, subprocess, sys, threading, time
from kazoo.client import KazooClient

go, servers = sys.argv[1], sys.argv[2].split(',')
writer = KazooClient(sys.argv[2], timeout=30, connection_retry={'max_tries': -1, 'max_delay': 1}, command_retry={'max_tries': -1, 'max_delay': 1})
writer.start(60)

def frames(sock):
    file = sock.makefile('rb')
    try:
        while len(head := file.read(4)) == 4 and len(body := file.read(n := int.from_bytes(head, 'big'))) == n:
            yield head + body
    except OSError:
        pass

def shut(*socks):
    for sock in socks:
        try: sock.shutdown(socket.SHUT_RDWR)
        except OSError: pass

def background(task, *args): threading.Thread(target=task, args=args, daemon=True).start()

class Proxy:
    def __init__(self, rng):
        self.rng, self.listener, self.open = rng, socket.create_server(('127.0.0.1', 0)), threading.Event()
        self.trace, self.links, self.cuts_left, self.after_hang_up = [], [], 0, lambda server: None
        self.refusals = 0
        self.open.set()
        background(self.accept)

    def accept(self):
        while True:
            try: background(self.serve, self.listener.accept()[0])
            except OSError: return

    def cut(self):
        for link in self.links: link['cut'] = True; shut(*link['socks'])

    def serve(self, client):
        self.open.wait()
        time.sleep(0.03)
        if self.refusals > 0: self.refusals -= 1; return shut(client)
        for server in self.rng.sample(servers, len(servers)):
            try: upstream = socket.create_connection(server.split(':')); break
            except OSError: pass
        else: return shut(client)
        link = {'socks': (client, upstream), 'cut': False, 'listed': False}
        first, cut_at = not self.links, None
        if self.cuts_left > 0 and self.rng.random() < 0.5: self.cuts_left, cut_at = self.cuts_left - 1, self.rng.randrange(1, 5)
        self.links.append(link)
        self.trace.append(f' {servers.index(server)}:')
        def up():
            for n, frame in enumerate(frames(client)):
                if (first and n == 1) or n == cut_at: self.trace.append('x'); break
                if n and frame[8:12] == struct.pack('>i', 101): link['listed'] = True; self.trace.append('L')
                elif 0 < n < 4: self.trace.append('c')
                try: upstream.sendall(frame)
                except OSError: return
            link['cut'] = True
            shut(client, upstream)
        background(up)
        try:
            for frame in frames(upstream): client.sendall(frame)
        except OSError: link['cut'] = True
        if not link['cut'] and link['listed'] and not self.trace[-1] == 'end':
            self.trace.append('H')
            self.after_hang_up(server)
        shut(client, upstream)

def trial(seed):
    rng, kind = random.Random(seed), ('go', 'node')[seed % 2]
    prefix, spent = f'/d{seed}', rng.randint(1, 5)
    # A list of Node.js with 3,276 paths ends just where Go would cut it.
    count = rng.choice([3400, 8000]) if kind == 'go' else 3276 + spent
    path = lambda i: f'{prefix}/{i:0{35 - len(prefix)}}'
    writer.retry(writer.ensure_path, prefix)
    def create(begin):
        multi = writer.transaction()
        for i in range(begin, min(count, begin + 500)): multi.create(path(i))
        multi.commit()
    for begin in range(0, count, 500): writer.retry(create, begin)
    proxy, lines, fired = Proxy(rng), collections.defaultdict(list), []
    command = [go] if kind == 'go' else ['node', '--no-deprecation', os.path.dirname(__file__) + '/doubtful.js']
    client = subprocess.Popen(command + [f'127.0.0.1:{proxy.listener.getsockname()[1]}', prefix, str(count)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    background(lambda: [lines[l.split()[0]].append(l.split()[-1]) for l in client.stdout])
    def within(test, seconds=70):
        end = time.time() + seconds
        while not test() and time.time() < end: time.sleep(0.02)
        return test()
    unfired = rng.sample(range(count), 200)
    def touch(i): writer.retry(writer.set, path(i), b'x')
    def fire(n):
        for _ in range(n): fired.append(unfired.pop()); touch(fired[-1])
    def is_settled(): return set(map(str, fired)) <= set(lines['event']) and len(lines['call']) == len(lines['done'])
    def between(server):
        if os.environ.get('BETWEEN'): subprocess.run([os.environ['BETWEEN'], server])
        if os.environ.get('REFUSALS'): proxy.refusals = rng.randint(0, int(os.environ['REFUSALS']) // (10 if kind == 'go' else 1))
        if rng.random() < 0.3 and len(unfired) > 50: fire(1)
    wrong, slowest = [], 0
    if within(lambda: lines['ready']) and not lines['unset']:
        fire(spent)
        within(is_settled)
        proxy.after_hang_up = between
        for _ in range(3):
            time.sleep(rng.choice([0, 0.3]))
            calls = len(lines['call'])
            proxy.open.clear(); proxy.cut()
            proxy.cuts_left = rng.choice([0, 0, 1, 3])
            proxy.trace.append(' |')
            if rng.random() < 0.7: touch(rng.choice(fired))
            fire(rng.randint(1, 3))
            began = time.time()
            proxy.open.set()
            if not within(lambda: len(lines['call']) > calls and is_settled()): wrong.append('UNSETTLED'); break
            slowest = max(slowest, time.time() - began)
        proxy.cuts_left = 0
        fire(20)
        within(is_settled, 30)
        time.sleep(0.5)
        if lost := set(map(str, fired)) - set(lines['event']): wrong.append(f'LOST {len(lost)}')
        if len(lines['call']) != len(lines['done']): wrong.append('HUNG')
        if spare := len(lines['event']) - len(set(lines['event']) & set(map(str, fired))): wrong.append(f'REPEATED {spare}')
        if lines['expired']: wrong.append('EXPIRED')
    else: wrong.append('not-set-up')
    proxy.trace.append('end')
    trace = ''.join(proxy.trace)
    client.stdin.close()
    try: client.wait(10)
    except subprocess.TimeoutExpired: client.kill()
    shut(proxy.listener)
    print(seed, kind, ','.join(wrong) or 'ok', f'hang-ups={trace.count("H")} events={len(fired)} slowest={slowest:.1f}', re.sub('L{4,}', lambda run: f'L*{len(run[0])}', trace)[:400], flush=True)

first, trials, lanes = map(int, sys.argv[3:6])
with concurrent.futures.ThreadPoolExecutor(lanes) as pool: list(pool.map(trial, range(first, first + trials)))
writer.stop()
