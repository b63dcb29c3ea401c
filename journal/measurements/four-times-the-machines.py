"""Prints a machine's counters every two seconds: its cores, its network, and each thread of the process in PID_FILE."""
import collections, glob, json, re, sys, time

while True:
    threads = collections.Counter()
    try:
        for task in glob.glob(f'/proc/{open(sys.argv[1]).read().strip()}/task/*/stat'):
            name, rest = re.match(r'\d+ \((.*)\) (.*)', open(task).read()).groups()
            threads[name] += sum(map(int, rest.split()[11:13]))
    except (OSError, AttributeError):
        pass
    cpu = list(map(int, open('/proc/stat').readline().split()[1:9]))
    tcp = dict(zip(*(line.split() for line in open('/proc/net/snmp') if line.startswith('Tcp:'))))
    sent = max(int(line.split(':')[1].split()[8]) for line in open('/proc/net/dev') if ':' in line)
    print(json.dumps({'time': time.time(), 'cpu': cpu, 'threads': threads, 'sent': sent,
                      'segments': int(tcp['OutSegs']), 'resent': int(tcp['RetransSegs'])}), flush=True)
    time.sleep(2)
