"""timing-a-return.py CHECKOUT DIR [-v] STEP...: holds the main job at 70% of PEAK (150,000), and kills store nodes.

First it offers twice PEAK for 5 s, unless SURGE is 0. A STEP is one of these:
  all     kills the three, and starts them at once      two      the same, but the third starts when two serve
  one     keeps a follower away for 8 s                 copying  the same, and deletes its checkpoints meanwhile
  quick   kills a follower, and starts it at once
  20      waits for so many seconds                     cost:20  the same, and prints the store's CPU and the p99
  a=1,b=2 sets the knobs of replaying-on-every-core.patch
For each fault it prints when the nodes served, and the longest wait of a client that only sets one znode.
For each backlog it prints the writes acknowledged in a second, without the second in which an outage ends.
With -v there is a row for each half second of a start, and for each second of a backlog.
FLEET has more options for the load, and WARM the seconds of it before the surge."""
import collections, glob, json, os, re, shutil, signal, socket, struct, subprocess, sys, threading, time, urllib.request

launcher, folder = sys.argv[1] + '/bin/signalbox', sys.argv[2]
faults, verbose = [it for it in sys.argv[3:] if it != '-v'], '-v' in sys.argv
acks = [0]

def run(*words):
    return subprocess.run([launcher, *words, '--dir', folder], capture_output=True, text=True).stdout

def probe(port):
    while True:
        try:
            write_on(port)
        except (OSError, struct.error):  # A server closes its connections after a long outage.
            time.sleep(0.1)

def write_on(port):
    link, xid = socket.create_connection(('127.0.0.1', port)), 0
    def ask(body):
        link.sendall(struct.pack('>i', len(body)) + body)
        return link.recv(struct.unpack('>i', link.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)
    ask(struct.pack('>iqiqi16x?', 0, 0, 40000, 0, 16, False))
    while xid := xid + 1:
        if ask(struct.pack('>iii1sii', xid, 5, 1, b'/', 0, -1))[12:16] == bytes(4):
            acks.append(time.time())
        time.sleep(0.02)

def state(port):
    try:
        return urllib.request.urlopen(f'http://127.0.0.1:{port}/ready', timeout=0.3) and 'ready'
    except urllib.error.HTTPError as refusal:
        return re.sub(r'.*node is ', '', refusal.read().decode().strip())[:22]
    except OSError:
        return '-'

def machine():
    ticks = list(map(int, open('/proc/stat').readline().split()[1:]))
    return collections.Counter(idle=(ticks[3] + ticks[4]) / 100, steal=ticks[7] / 100)

def counts(pid, threads):
    for task in glob.glob(f'/proc/{pid}/task/*'):
        try:
            name = re.sub(r'^store-|[-#]?\d+$| Comp.*', '', open(task + '/comm').read().strip())
            threads[task] = name, int(open(task + '/schedstat').read().split()[0]) / 1e9
        except OSError:
            pass
    now = collections.Counter()
    for name, seconds in threads.values():
        now[name] += seconds
    return now, [int(it) >> 20 for it in re.findall(r'^(?:read|write)_bytes: (\d+)', open(f'/proc/{pid}/io').read(), re.M)]

def watch(node, served):
    began, seen, threads, rows = time.time(), '-', {}, []
    pid = node['pid'] = subprocess.Popen([launcher, *node['words']], env=node['env'], preexec_fn=os.setsid,
                                         stdout=open(f'{folder}/again-{node["name"]}.log', 'a'), stderr=subprocess.STDOUT).pid
    (cpu, io), idle = counts(pid, threads), machine()['idle']
    while seen != 'ready' and time.time() - began < 45:
        time.sleep(0.1)
        seen = state(node['http'])
        if verbose and (seen == 'ready' or time.time() - began > len(rows) / 2 + 0.5):
            (now, new_io), new_idle = counts(pid, threads), machine()['idle']
            rows.append(f'{time.time() - began:4.1f} {seen:22} {new_io[0] - io[0]:4} {new_io[1] - io[1]:3} idle {new_idle - idle:4.1f} '
                        + ' '.join(f'{k} {v:.2f}' for k, v in (now - cpu).most_common(7)))
            cpu, io, idle = now, new_io, new_idle
    served.append(time.time() - began)
    if verbose:
        print(node['name'], *rows, sep='\n', flush=True)

def crash(victims, pause, step):
    logs = [sum(map(os.path.getsize, glob.glob(f'{folder}/{it["name"]}/sections.log.*[0-9]'))) >> 20 for it in victims]
    killed, before, served, logged = time.time(), machine(), [], os.path.getsize(folder + '/load.log')
    for node in victims:
        os.kill(node['pid'], signal.SIGKILL)
    time.sleep(pause / 2)
    if step == 'copying':
        [os.rename(it, f'{folder}/old-{os.path.basename(it)}') for it in glob.glob(f'{folder}/{victims[0]["name"]}/partition-*')]
    time.sleep(pause / 2)
    for group in (victims[:2], victims[2:]) if step == 'two' else (victims,):
        watchers = [threading.Thread(target=watch, args=(it, served)) for it in group]
        [it.start() for it in watchers]
        [it.join() for it in watchers]
    while time.time() - killed < 70 and (time.sleep(1) or max(p99s()[-2:]) > 400 or acks[-1] < time.time() - 1):
        pass
    times = [killed] + [it for it in acks if it > killed] + [time.time()]
    report(f'{step}: logs {logs} MB, served after {" ".join(f"{it:.1f}" for it in served)} s, longest wait {max(b - a for a, b in zip(times, times[1:])):.1f} s, '
           f'worst p99 {max(p99s(logged), default=0):.0f} ms, calm after {time.time() - killed - 2:.0f} s, stolen {(machine() - before)["steal"] / (time.time() - killed):.1f}')

def p99s(offset=0):
    return [float(it.replace(',', '').replace('failed', 'inf')) for it in re.findall(r'write [\d,]+ p99 ([\d,.]+|failed)', open(folder + '/load.log').read()[offset:])]

def report(line):
    print(line, flush=True)

def cost(seconds):
    def now():
        used = [counts(it['pid'], {}) for it in nodes]
        return sum(v for cpu, _ in used for k, v in cpu.items() if k not in ('C1', 'C2')), sum(io[1] for _, io in used), machine()['steal']
    before = now()
    time.sleep(seconds)
    cpu, written, steal = ((b - a) / seconds for a, b in zip(before, now()))
    seen = sorted(p99s()[-seconds:])
    report(f'cost: store {cpu:.2f} cores, {written:.0f} MB/s, p99 of the middle second {seen[len(seen) // 2]} and the worst {seen[-1]} ms, stolen {steal:.1f}')

def sample():
    """Each second: the idle cores, and the CPU of every thread."""
    last, seen = {}, machine()
    while True:
        time.sleep(1 - time.time() % 1)
        now = {}
        for name, pid in [(it['name'], it['pid']) for it in nodes] + others:
            for task in glob.glob(f'/proc/{pid}/task/*') if verbose else []:
                try:
                    now[name, open(task + '/comm').read().strip(), task] = int(open(task + '/schedstat').read().split()[0]) / 1e9
                except OSError:
                    pass
        samples[round(time.time())] = machine() - seen, {k: v - last.get(k, 0) for k, v in now.items()}
        last, seen = now, machine()

def row(second):
    idle, cpu = samples.get(round(second['endMillis'] / 1000), (collections.Counter(), {}))
    of = lambda process, thread='': sum(v for k, v in cpu.items() if re.match(process, k[0]) and re.match(thread, k[1]))
    top = sorted(cpu.items(), key=lambda it: -it[1])[:2]
    return (f'{rate(second) / 1000:3.0f}k fl {second["flight"] // 1000}k p50 {latency(second, "p50Ms"):.0f} p99 {latency(second, "p99Ms"):.0f} idle {idle["idle"]:.1f} st {idle["steal"]:.1f} store {of("store"):.1f} srv {of("server"):.1f} '
            f'load {of("load"):.1f} jit {of("", "C[12]"):.1f} gc {of("", "Z"):.1f} ' + ' '.join(f'{k[0][:2]}{k[0][-1]}:{k[1][-7:]} {v:.2f}' for k, v in top))

def rate(second):
    return second['counts'].get('writes acknowledged', 0) / second['seconds']

def latency(second, figure):
    return second['latencies'].get('write', {}).get(figure, 0)

def backlogs():
    """A backlog is a row of seconds at whose end over 100,000 requests are in flight."""
    result = json.load(open(folder + '/load.json'))
    for stage in result['stages']:
        spells, flights = [[]], re.findall(re.escape(stage['name']) + r': .*in flight ([\d,]+)', open(folder + '/load.log').read())
        for second, flight in zip(stage.get('timeline', []), flights):
            second['flight'] = int(flight.replace(',', ''))
            spells[-1].append(second) if second['flight'] > 100_000 else spells.append([])
            if verbose and (latency(second, 'p99Ms') > 400 or not rate(second) or second is stage['timeline'][-1]):
                print(stage['name'][:5], second['endMillis'] // 1000 % 1000, row(second) if rate(second) else 0)
        for spell in spells:
            spell = spell[next((at for at, it in enumerate(spell) if not rate(it)), 0):]
            busy = [it for it in spell if rate(it)][0 if all(map(rate, spell)) else 1:]
            if busy:
                idle = sum(samples.get(round(it['endMillis'] / 1000), [collections.Counter()])[0]['idle'] for it in busy) / len(busy)
                report(f'{stage["name"]}: {sum(not rate(it) for it in spell)} s of none, {len(busy)} s at {sum(map(rate, busy)) / len(busy):,.0f}, idle {idle:.1f}: '
                       + ' '.join(f'{rate(it) / 1000:.0f}' for it in spell if rate(it)))
    report(f'the load ended with {load.returncode}: ' + re.findall(r'expired [\d,]+, wrong [\d,]+', open(folder + '/load.log').read())[-1])

shutil.rmtree(folder, ignore_errors=True)
run('local', 'up', '--stores', '3', '--servers', os.environ.get('SERVERS', '5'))
rows = [it.split() for it in run('local', 'status').splitlines() if re.match('store-|server-', it)]
nodes = []
for name, _, pid, address, _, http, *_ in (it for it in rows if it[0].startswith('store')):
    words = open(f'/proc/{pid}/cmdline').read().split('\0')[:-1]
    env = dict(os.environ, **dict(it.split('=', 1) for it in open(f'/proc/{pid}/environ').read().split('\0') if it.startswith('SIGNALBOX')))
    nodes.append(dict(name=name, pid=int(pid), address=address, http=http.split(':')[1], words=words[words.index('store'):], env=env))
connect = open(folder + '/connect').read().strip()
peak, samples = int(os.environ.get('PEAK', '150000')), {}
load = subprocess.Popen([launcher, 'bench', 'fleet', '--connect', connect, '--rate', str(peak * 7 // 10), '--of-peak', '0.7', '--peak', str(peak),
                         '--ramp-seconds', '10', '--warmup-seconds', '1', '--seconds', os.environ.get('WARM', '20'), '--surge', os.environ.get('SURGE', '2'),
                         '--fault', f'faults=touch {folder}/busy; while [ -e {folder}/busy ]; do sleep 0.2; done', '--keep',
                         '--output', folder + '/load.json', *os.environ.get('FLEET', '').split()],
                        stdout=open(folder + '/load.log', 'w'), stderr=subprocess.STDOUT, preexec_fn=os.setsid)
others = [(it[0], int(it[2])) for it in rows if it[0].startswith('server')] + [('load', load.pid)]
try:
    threading.Thread(target=probe, args=(int(connect.split(',')[0].split(':')[1]),), daemon=True).start()
    threading.Thread(target=sample, daemon=True).start()
    while not os.path.exists(folder + '/busy') and load.poll() is None:
        time.sleep(0.5)
    for step in faults:
        if load.poll() is not None:
            break
        elif step.isdigit():
            time.sleep(int(step))
        elif step.startswith('cost:'):
            cost(int(step[5:]))
        elif '=' in step:
            report(step)
            open('/tmp/return-knobs', 'w').write(step.replace(',', '\n'))
        elif step in ('all', 'two'):
            crash(nodes, 0.3, step)
        else:
            followers = [it for it in run('status').splitlines() if 'follower' in it]
            crash([it for it in nodes if it['address'] in followers[-1]], 0.3 if step == 'quick' else 8, step)
finally:
    try:
        subprocess.run(['rm', '-f', folder + '/busy', '/tmp/return-knobs'])
        load.wait(90)
        backlogs()
    finally:
        subprocess.run(['kill', '-9', *(str(it['pid']) for it in nodes), *(str(pid) for name, pid in others if name != 'load' or load.poll() is None)])
