"""watching-a-restart.py PID-FILES' DIR: prints a timeline of each store node of a local cluster that starts with data, until it serves.

A row has the second, the node's state, the MB that it read, tenths of a second of CPU for some threads,
the tenths that its shards waited for a core, and the machine's idle cores."""
import collections, glob, os, re, sys, threading, time, urllib.request

KINDS = ['store-shard', 'store-main', 'store-reads', 'store-sync', 'C2', 'wait']
STATES = ['starting', 'rejoining', 'loading', 'replaying', 'copying', 'catching', 'waiting']

def state(port):
    try:
        return urllib.request.urlopen(f'http://127.0.0.1:{port}/ready', timeout=0.2) and 'ready'
    except urllib.error.HTTPError as refusal:
        text = refusal.read().decode()
        return next((it[:4] for it in STATES if it in text), '?')
    except OSError:
        return '-'

def counts(pid, threads):
    for task in glob.glob(f'/proc/{pid}/task/*'):
        try:
            threads[task] = open(task + '/comm').read(), [int(it) / 1e8 for it in open(task + '/schedstat').read().split()]
        except OSError:
            pass
    now = collections.Counter()
    for name, (ran, waited, _) in threads.values():
        now[next((it for it in KINDS if name.startswith(it)), 'rest')] += ran
        now['wait'] += waited if name.startswith(KINDS[0]) else 0
    now['MB'] = int(re.search(r'read_bytes: (\d+)', open(f'/proc/{pid}/io').read())[1]) / 1e6
    now['idle'] = sum(map(int, open('/proc/stat').readline().split()[4:6])) / 100
    return now

def watch(pid, port, folder):
    age = float(open('/proc/uptime').read().split()[0]) - int(open(f'/proc/{pid}/stat').read().split()[21]) / 100
    began, threads, rows = time.time() - age, {}, []
    sizes = [sum(os.path.getsize(it) for it in glob.glob(f'{folder}/{kind}*[0-9]')) >> 20 for kind in ('partition', 'sections', 'order')]
    before, seen = counts(pid, threads), '-'
    while sizes[0] and seen != 'ready' and len(rows) < 40:
        while time.time() - began < len(rows) + 1 and seen != 'ready':
            time.sleep(0.25)
            seen = state(port)
        now = counts(pid, threads)
        rows.append(f'{len(rows) + 1} {seen} ' + ' '.join(f'{now[it] - before[it]:.0f}' for it in ['MB', *KINDS, 'rest', 'idle']))
        before = now
    if rows:
        print(f'{folder[-7:]} MB {sizes} served {time.time() - began:.1f}', *rows, sep='|', flush=True)

known = set()
while True:
    for file in glob.glob(sys.argv[1] + '/store-*.pid'):
        pid = open(file).read().split()[:1]
        if pid and pid[0] not in known and os.path.exists(f'/proc/{pid[0]}'):
            known.add(pid[0])
            words = open(f'/proc/{pid[0]}/cmdline').read()
            found = re.search(r'store.http-port=(\d+)', words)[1], re.search(r'--dir=([^\0]+)', words)[1]
            threading.Thread(target=watch, args=(pid[0], *found), daemon=True).start()
    time.sleep(0.05)
