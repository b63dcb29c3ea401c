#!/usr/bin/env python3
"""Harms a standby's store while it works off a backlog, and has `promote` compare the trees. Usage: SIGNALBOX DIR builtin|foundationdb"""
import pathlib, random, re, signal, subprocess, sys, time, urllib.request

own, home, kind = sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3]
primary, second, log = home / "primary", home / "second", home / "standby.log"
home.mkdir()
children = []


def run(*words):
    return subprocess.run([own, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def spawn(*words, **options):
    children.append(subprocess.Popen(list(map(str, words)), **options))
    return children[-1]


def backlog_mb():
    text = urllib.request.urlopen("http://127.0.0.1:12303/metrics", timeout=10).read().decode()
    return round(float(re.search(r"^signalbox_standby_backlog_bytes (.*)", text, re.M)[1]) / 1e6)


def fdbserver():
    return spawn("fdbserver", "-C", home / "fdb.cluster", "-p", "127.0.0.1:12490", "-d", home / "fdb", "-L", home, stdout=subprocess.DEVNULL)


try:
    run("local", "up", "--dir", primary, "--port", 12300, "--stores", 1, "--servers", 1)
    if kind == "foundationdb":
        (home / "fdb.cluster").write_text("local:signalbox@127.0.0.1:12490\n")
        fdb = fdbserver()
        subprocess.run(["fdbcli", "-C", home / "fdb.cluster", "--exec", "configure new single ssd"], check=True)
        run("local", "up", "--dir", second, "--port", 12400, "--stores", 0, "--servers", 1, "--foundationdb", home / "fdb.cluster")
    else:
        run("local", "up", "--dir", second, "--port", 12400, "--stores", 3, "--servers", 1)
        for node in 1, 2, 3:
            run("local", "slow-disk", "--dir", second, f"store-{node}", "--millis", 150)
    standby = spawn(own, "standby", "--dir", second, "--primary", primary, "--backlog-mb", 1500, stdout=open(log, "w"), stderr=subprocess.STDOUT)
    while "Following" not in log.read_text() and standby.poll() is None:
        time.sleep(0.1)
    standby.send_signal(signal.SIGSTOP)
    run("bench", "fleet", "--connect", "127.0.0.1:12300", "--keep", "--rate", 20000, "--sessions", 500, "--nodes", 30000, "--warmup-seconds", 0, "--seconds", 45)
    standby.send_signal(signal.SIGCONT)
    while (left := backlog_mb()) > 1:
        # The next fault comes as soon as commits flow again.
        while backlog_mb() == left:
            time.sleep(0.02)
        time.sleep(random.random() / 5)
        if kind == "foundationdb":
            fdb.kill()
            fdb.wait()
            fdb = fdbserver()
            time.sleep(2)
        else:
            nodes = random.sample(["store-1", "store-2", "store-3"], 2)
            harm, mend = random.choice([("kill", "start"), ("pause", "resume")])
            for verb in harm, mend:
                for child in [spawn(own, "local", verb, "--dir", second, it, stdout=subprocess.DEVNULL) for it in nodes]:
                    child.wait()
                time.sleep(6 * (verb == "pause"))
        print("harmed at", left, "MB", flush=True)
    print(run("promote", "--dir", second)[-700:])
    print(log.read_text()[-2500:])
finally:
    for cluster in primary, second:
        subprocess.run([own, "local", "down", "--dir", cluster], stdout=subprocess.DEVNULL)
    for child in children:
        child.kill()
