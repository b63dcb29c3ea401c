"""report.py FOLDER NAME [STAGE]: each stage of a run, from the machines' logs in FOLDER/*/. With STAGE, its machines too."""
import collections, glob, json, os, re, statistics, sys

folder, name = sys.argv[1:3]
run = json.load(open(glob.glob(f'{folder}/*/{name}.json')[0]))
machines = sorted(glob.glob(f'{folder}/*/samples'), key=lambda it: int(re.findall(r'\d+', it)[-1]))
samples = {os.path.dirname(it): [json.loads(line) for line in open(it) if line.endswith('}\n')] for it in machines}
bare = [line.split() for it in glob.glob(f'{folder}/*/bare') for line in open(it) if len(line.split()) == 3]
windows = [list(map(int, line.split()[1:])) for it in glob.glob(f'{folder}/*/node.log') for line in open(it) if line.startswith('WINDOW')]

def percentiles(values):
    values = sorted(values) or [0]
    return f'{values[len(values) // 2]:.1f} / {values[len(values) * 99 // 100]:.0f}'

def usage(rows, start, end):
    a, *_, b = [it for it in rows if start - 1 <= it['time'] <= end + 1]
    ticks = (b['time'] - a['time']) * 100
    cpu = [(y - x) / ticks for x, y in zip(a['cpu'], b['cpu'])]
    threads = {k: (v - a['threads'].get(k, 0)) / ticks for k, v in b['threads'].items()}
    role = ('server' if 'timekeeper' in threads else 'load' if 'store-main' not in threads else
            'voter' if 'store-front-1' in threads else 'data')
    ours = sum(threads.values())
    return role, threads, {'ours': ours, 'others': sum(cpu) - cpu[3] - cpu[4] - cpu[7] - ours, 'idle': cpu[3] + cpu[4], 'stolen': cpu[7],
                           'MB/s': (b['sent'] - a['sent']) / ticks / 1e4, 'resent': (b['resent'] - a['resent']) / ticks * 100}

for number, stage in enumerate(run['stages']):
    if 'timeline' not in stage or (sys.argv[3:] and sys.argv[3] != str(number)):
        continue
    start, end = stage['timeline'][0]['endMillis'] / 1000 - 1, stage['timeline'][-1]['endMillis'] / 1000
    print(f"{stage['name']}: {stage.get('writesPerSecond')} at {stage.get('writeP50Ms')} / {stage.get('writeP99Ms')} ms;",
          *(f"bare {kind} {percentiles(float(it[2]) for it in bare if it[1] == kind and start < float(it[0]) < end)};" for kind in ('trip', 'write')))
    writes = [it for it in windows if it[1] == 1 and start < it[0] / 1000 < end]
    if writes:
        print('  window for writes, medians: size, used, took, base, rounds', *(statistics.median_low(it[i] for it in writes) for i in range(2, 7)))
    roles = collections.defaultdict(list)
    for machine, rows in samples.items():
        role, threads, totals = usage(rows, start, end)
        roles[role].append(totals)
        if sys.argv[3:]:
            print('   ', os.path.basename(machine), role, *(f'{k} {v:.2f}' for k, v in totals.items()), '|',
                  *(f'{k} {v:.2f}' for k, v in sorted(threads.items(), key=lambda it: -it[1])[:6] if v > 0.04))
    for role, all in roles.items():
        print(' ', role, *(f'{k} {statistics.mean(it[k] for it in all):.2f} ({min(it[k] for it in all):.2f}-{max(it[k] for it in all):.2f})' for k in all[0]))
