"""timing-a-restart.py LAUNCHER DIR [-v]: starts the three store nodes of a killed local cluster, and kills them once they serve."""
import collections, glob, os, re, subprocess, sys, time, urllib.request

launcher, folder = sys.argv[1:3]
began = time.time()
nodes = [subprocess.Popen([launcher, 'store', f'--config={folder}/signalbox.properties', f'--address=127.0.0.1:{2185 + i}',
                           f'--dir={folder}/store-{i + 1}', f'--set=store.http-port={2190 + i}'],
                          stdout=open(f'{folder}/restart-{i + 1}.log', 'w'), stderr=subprocess.STDOUT,
                          env=dict(os.environ, SIGNALBOX_NODES_HERE='5')) for i in range(3)]

def threads():
    spent = collections.Counter()
    for task in glob.glob(f'/proc/{nodes[0].pid}/task/*'):
        try:
            spent[re.sub(r'[-#]?\d+$', '', open(task + '/comm').read().strip())] += int(open(task + '/schedstat').read().split()[0]) / 1e9
        except OSError:
            pass
    return spent

def state(i):
    try:
        return urllib.request.urlopen(f'http://127.0.0.1:{2190 + i}/ready', timeout=0.2) and 'ready'
    except urllib.error.HTTPError as refusal:
        return refusal.read().decode().strip()[:50]
    except OSError:
        return '-'

before, ready = collections.Counter(), {}
while len(ready) < 3 and time.time() - began < 60:
    time.sleep(0.25)
    states, now = [state(i) for i in range(3)], threads()
    ready = {i: ready.get(i, time.time() - began) for i in range(3) if states[i] == 'ready'}
    if '-v' in sys.argv:
        print(f'{time.time() - began:5.2f} {states[0]:50}', *(f'{k} {v:.2f}' for k, v in (now - before).most_common(5) if v > 0.02))
    before = now
print('ready after', *(f'{it:.1f}' for it in ready.values()), f'CPU {before.total():.1f}:', *(f'{k} {v:.1f}' for k, v in before.most_common(8)))
if os.environ.get('BEFORE_KILL'):
    os.system(os.environ['BEFORE_KILL'].format(nodes[0].pid))
for node in nodes:
    node.kill()
    node.wait()
