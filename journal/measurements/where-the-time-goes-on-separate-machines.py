"""sample PID_FILE prints a machine's counters every two seconds.
report FOLDER NAME [STAGE] prints each stage of a run from the machines' logs in FOLDER/*/, and with STAGE its machines too."""
import collections, glob, json, re, statistics, sys, time, urllib.request

WANTED = re.compile(r'signalbox_(write_seconds|read_seconds|store_calls_seconds|commit_(attempts|conflicts)|batches_forwarded|requests_refused|owner_)')


def sample(pid_file):
    running, waiting, metrics = collections.Counter(), collections.Counter(), {}
    try:
        for task in glob.glob(f'/proc/{open(pid_file).read().strip()}/task/*'):
            name = open(task + '/comm').read().strip()
            ran, waited, _ = map(int, open(task + '/schedstat').read().split())
            running[name] += ran / 1e9
            waiting[name] += waited / 1e9
    except OSError:
        pass
    row = {'time': time.time(), 'running': running, 'waiting': waiting, 'metrics': metrics,
           'cpu': list(map(int, open('/proc/stat').readline().split()[1:9]))}
    tcp = dict(zip(*(line.split() for line in open('/proc/net/snmp') if line.startswith('Tcp:'))))
    disks = [line.split() for line in open('/proc/diskstats') if re.search(r' vd[a-z] ', line)]
    row.update(segments=int(tcp['OutSegs']), resent=int(tcp['RetransSegs']),
               sent=max(int(line.split(':')[1].split()[8]) for line in open('/proc/net/dev') if ':' in line),
               written=sum(int(it[9]) * 512 for it in disks), diskMillis=sum(int(it[12]) for it in disks))
    if 'timekeeper' in running:
        try:
            for line in urllib.request.urlopen('http://127.0.0.1:7000/metrics', timeout=1.5).read().decode().splitlines():
                if WANTED.match(line):
                    metrics[line.rsplit(' ', 1)[0][len('signalbox_'):]] = float(line.rsplit(' ', 1)[1])
        except OSError:
            pass
    return row


def quantile(metrics, histogram, share):
    """In ms, linear within the bucket."""
    buckets = sorted((float(re.search(r'le="(.*?)"', k)[1]), v) for k, v in metrics.items() if k.startswith(histogram + '_bucket'))
    for (low, below), (high, upto) in zip([(0, 0)] + buckets, buckets):
        if upto >= share * buckets[-1][1] > 0:
            return 1000 * (low if high == float('inf') else low + (high - low) * (share * buckets[-1][1] - below) / (upto - below))
    return 0


def usage(rows, start, end):
    rows = [it for it in rows if start - 1 <= it['time'] <= end + 1]
    a, *_, b = [it for it in rows if it['metrics']] or rows
    seconds = b['time'] - a['time']
    rates = lambda part: {k: (v - a[part].get(k, 0)) / seconds for k, v in b[part].items()}
    rate = lambda key: (b[key] - a[key]) / seconds
    cpu = [(y - x) / seconds / 100 for x, y in zip(a['cpu'], b['cpu'])]
    running, metrics = rates('running'), rates('metrics')
    role = 'server' if 'timekeeper' in running else 'store' if 'store-main' in running else 'load'
    ours, idle = sum(running.values()), cpu[3] + cpu[4]
    totals = {'ours': ours, 'network': sum(cpu) - idle - cpu[7] - ours, 'idle': idle, 'stolen': cpu[7], 'inLine': sum(rates('waiting').values()),
              'sentMB': rate('sent') / 1e6, 'resent%': 100 * rate('resent') / max(1, rate('segments'))}
    if role == 'store':
        totals.update(main=running['store-main'], diskMB=rate('written') / 1e6, diskBusy=rate('diskMillis') / 1000)
    if metrics:
        mean = lambda name, label='': 1000 * metrics[f'{name}_sum{label}'] / max(1e-9, metrics[f'{name}_count{label}'])
        totals.update(writes=metrics['write_seconds_count'], writeMean=mean('write_seconds'), readMean=mean('read_seconds'),
                      write50=quantile(metrics, 'write_seconds', .5), write99=quantile(metrics, 'write_seconds', .99),
                      forwarded=metrics['batches_forwarded_total'], attempts=metrics['commit_attempts_total'], conflicts=metrics['commit_conflicts_total'])
        totals.update({'store.' + k.split('"')[1]: mean('store_calls_seconds', k[k.index('{'):]) for k in metrics if k.startswith('store_calls_seconds_count')})
    return role, running, totals


def report(folder, name, only=None):
    files = sorted(glob.glob(f'{folder}/*/samples'), key=lambda it: int(re.findall(r'\d+', it)[-1]))
    samples = {it.split('/')[-2]: [json.loads(line) for line in open(it) if line.endswith('}\n')] for it in files}
    bare = [line.split() for it in glob.glob(f'{folder}/*/bare') for line in open(it) if len(line.split()) == 3]
    for number, stage in enumerate(json.load(open(glob.glob(f'{folder}/*/{name}.json')[0]))['stages']):
        if 'timeline' not in stage or only not in (None, str(number)):
            continue
        print(number, stage['name'], *(f'{k} {stage.get(k)}' for k in
              ('writesPerSecond', 'writeP50Ms', 'writeP99Ms', 'readP99Ms', 'writeToEventP99Ms', 'generatorLagP99Ms', 'sessionsExpired')))
        start, end = stage['timeline'][0]['endMillis'] / 1000 - 1, stage['timeline'][-1]['endMillis'] / 1000
        for kind in sorted({it[1] for it in bare}):
            times = sorted(float(it[2]) for it in bare if it[1] == kind and start < float(it[0]) < end) or [0]
            print(f'  bare {kind}: mean {statistics.mean(times):.1f}, p50 {times[len(times) // 2]:.1f}, p99 {times[len(times) * 99 // 100]:.0f}')
        roles = collections.defaultdict(list)
        for machine, rows in samples.items():
            role, running, totals = usage(rows, start, end)
            roles[role].append(totals)
            if only:
                print('   ', machine, role, *(f'{k} {v:.2f}' for k, v in totals.items()), '|',
                      *(f'{k} {v:.2f}' for k, v in sorted(running.items(), key=lambda it: -it[1])[:5] if v > 0.04))
        for role, machines in roles.items():
            columns = {k: sorted(it[k] for it in machines if k in it) for k in max(machines, key=len)}
            print(f'  {role}, mean (half, 90%, last):',
                  *(f'{k} {statistics.mean(v):.2f} ({v[len(v) // 2]:.2f}, {v[round(len(v) * .9) - 1]:.2f}, {v[-1]:.2f});' for k, v in columns.items()))


if sys.argv[1] == 'report':
    report(*sys.argv[2:])
while sys.argv[1] == 'sample':
    print(json.dumps(sample(sys.argv[2])), flush=True)
    time.sleep(2)
