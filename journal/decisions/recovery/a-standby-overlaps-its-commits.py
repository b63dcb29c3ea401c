#!/usr/bin/env python3
"""Times readers on backlogs of `bench fleet`. Usage: DIR up | DIR fill SECONDS | DIR standby|archive SIGNALBOX | DIR down"""
import json, os, pathlib, re, subprocess, sys, time, urllib.request

home, verb = pathlib.Path(sys.argv[1]), sys.argv[2]
own = os.environ.get("SIGNALBOX", "bin/signalbox")


def run(*words):
    return subprocess.run([own, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def start(reader, command):
    places = [home / "primary", home / "archive"] if reader == "archive" else [home / "second", "--primary", home / "primary"]
    log = open(home / f"{reader}.log", "w")
    return subprocess.Popen([command, reader, "--dir", *places, "--backlog-mb", "1500"], stdout=log, stderr=log)


def row(cluster, node):
    return re.search(rf"^{node}.*", (home / f"{cluster}.table").read_text(), re.M)[0]


def gauge(name):
    address = re.findall(r"127\.0\.0\.1:\d+", row("primary", "server-1"))[-1]
    text = urllib.request.urlopen(f"http://{address}/metrics", timeout=5).read().decode()
    return float(re.search(rf"^signalbox_{name} (.*)", text, re.M)[1])


def threads(pid):
    seconds = {}
    for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
        try:
            seconds[task.name, (task / "comm").read_text().strip()] = int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            pass
    return seconds


if verb == "up":
    for number, cluster in enumerate(["primary", "second"]):
        (home / f"{cluster}.table").write_text(run("local", "up", "--dir", home / cluster, "--port", 12100 + 100 * number, "--stores", 1, "--servers", 1))
    run("local", "slow-link", "--dir", home / "second", "primary", "--millis", 30)
    for reader, child in [(it, start(it, own)) for it in ["standby", "archive"]]:
        while not re.search("Following|Wrote a base", (home / f"{reader}.log").read_text()) and child.poll() is None:
            time.sleep(0.1)
        child.kill()
elif verb == "fill":
    print(run("bench", "fleet", "--connect", (home / "primary/connect").read_text().strip(), "--keep", "--rate", 40000, "--sessions", 600,
              "--nodes", 100000, "--warmup-seconds", 0, "--ramp-seconds", 1, "--seconds", sys.argv[3])[-900:])
elif verb == "down":
    for cluster in ["primary", "second"]:
        run("local", "down", "--dir", home / cluster)
else:
    child = start(verb, sys.argv[3])
    pids = {verb: child.pid, "primary": row("primary", "store-1").split()[2], "second": row("second", "store-1").split()[2]}
    before, begun, seen = {name: threads(pid) for name, pid in pids.items()}, time.time(), []
    while time.time() < begun + 40 and (not seen or seen[-1][1] > 1):
        mb = round(gauge(f"{verb}_backlog_bytes") / 1e6)
        seen += [(round(time.time() - begun, 1), mb)] * (not seen or seen[-1][1] != mb)
        time.sleep(0.1)
    print(verb, "load", os.getloadavg()[0], "s, MB:", *seen)
    for name, pid in pids.items():
        used = {key: now - before[name].get(key, 0) for key, now in threads(pid).items()}
        print(name, *(f"{key[1]} {it:.2f}," for key, it in sorted(used.items(), key=lambda it: -it[1])[:9] if it > 0.03))
    child.terminate()
    child.wait()
