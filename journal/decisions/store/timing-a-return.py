"""timing-a-return.py CHECKOUT DIR [-v] FAULT...: holds the main job at RATE writes a second (105,000), and kills store nodes.

A FAULT is `all`, which kills the three and starts them at once, or `one`, which keeps a follower away for 8 s.
For each it prints when the nodes served, and the longest wait of a client that only sets one znode.
With -v there is a row for each half second: a node's state, the MB that it read and wrote, and its threads' CPU.
FLEET has more options for the load, and WARM the seconds of it before the first fault."""
import collections, glob, os, re, shutil, signal, socket, struct, subprocess, sys, threading, time, urllib.request

launcher, folder = sys.argv[1] + '/bin/signalbox', sys.argv[2]
faults, verbose = [it for it in sys.argv[3:] if it != '-v'], '-v' in sys.argv
acks, results = [], []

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

def crash(victims, pause):
    logs = [sum(map(os.path.getsize, glob.glob(f'{folder}/{it["name"]}/sections.log.*[0-9]'))) >> 20 for it in victims]
    killed, before, served, logged = time.time(), machine(), [], os.path.getsize(folder + '/load.log')
    for node in victims:
        os.kill(node['pid'], signal.SIGKILL)
    time.sleep(pause)
    watchers = [threading.Thread(target=watch, args=(it, served)) for it in victims]
    [it.start() for it in watchers]
    [it.join() for it in watchers]
    time.sleep(3)
    times = [killed] + [it for it in acks if it > killed] + [time.time()]
    worst = max((float(it.replace(',', '')) for it in re.findall(r'write [\d,]+ p99 ([\d,.]+)', open(folder + '/load.log').read()[logged:])), default=0)
    results.append(f'{len(victims)} killed, logs {logs} MB: served after {" ".join(f"{it:.1f}" for it in served)} s, longest wait '
                   f'{max(b - a for a, b in zip(times, times[1:])):.1f} s, worst p99 {worst:.0f} ms, stolen {(machine() - before)["steal"] / (time.time() - killed):.1f} cores')

shutil.rmtree(folder, ignore_errors=True)
run('local', 'up', '--stores', '3', '--servers', os.environ.get('SERVERS', '5'))
rows = [it.split() for it in run('local', 'status').splitlines() if re.match('store-|server-', it)]
nodes = []
for name, _, pid, address, _, http, *_ in (it for it in rows if it[0].startswith('store')):
    words = open(f'/proc/{pid}/cmdline').read().split('\0')[:-1]
    env = dict(os.environ, **dict(it.split('=', 1) for it in open(f'/proc/{pid}/environ').read().split('\0') if it.startswith('SIGNALBOX')))
    nodes.append(dict(name=name, pid=int(pid), address=address, http=http.split(':')[1], words=words[words.index('store'):], env=env))
connect = open(folder + '/connect').read().strip()
load = subprocess.Popen([launcher, 'bench', 'fleet', '--connect', connect, '--rate', os.environ.get('RATE', '105000'), '--ramp-seconds', '10',
                         '--warmup-seconds', '1', '--seconds', '600', '--keep', *os.environ.get('FLEET', '').split()],
                        stdout=open(folder + '/load.log', 'w'), stderr=subprocess.STDOUT, preexec_fn=os.setsid)
try:
    threading.Thread(target=probe, args=(int(connect.split(',')[0].split(':')[1]),), daemon=True).start()
    while 'warming up' not in open(folder + '/load.log').read() and load.poll() is None:
        time.sleep(0.5)
    time.sleep(max(0, int(os.environ.get('WARM', '55')) - 20))
    cpu = lambda: sum(counts(it['pid'], {})[0].total() for it in nodes)
    before = cpu()
    time.sleep(20)
    p99s = sorted(float(it.replace(',', '')) for it in re.findall(r'write [\d,]+ p99 ([\d,.]+)', open(folder + '/load.log').read())[-20:])
    results.append(f'before: the store took {(cpu() - before) / 20:.2f} cores, and the middle second had a write p99 of {p99s[len(p99s) // 2]} ms')
    for number, fault in enumerate(faults):
        time.sleep(20 if number else 0)
        followers = [it for it in run('status').splitlines() if 'follower' in it]
        crash(*((nodes, 0.3) if fault == 'all' else ([it for it in nodes if it['address'] in followers[-1]], 8)))
    time.sleep(int(os.environ.get('AFTER', '5')))
    print(*(it[:140] for it in open(folder + '/load.log').read().splitlines()[-12 if verbose else -3:]), *results, sep='\n')
finally:
    os.killpg(load.pid, signal.SIGKILL)
    for pid in [it['pid'] for it in nodes] + [int(it[2]) for it in rows if it[0].startswith('server')]:
        os.kill(pid, signal.SIGKILL)
