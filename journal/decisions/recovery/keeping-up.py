#!/usr/bin/env python3
"""Measures a reader of the stream under `bench fleet`. Other options go to that command."""
import argparse, json, os, pathlib, re, shutil, signal, statistics, subprocess, threading, time, urllib.request

parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
parser.add_argument("dir", type=pathlib.Path, help="a new directory")
parser.add_argument("reader", choices=["none", "archive", "standby"])
parser.add_argument("--late", action="store_true", help="start it under the load, so that it must copy the tree")
parser.add_argument("--pause", type=int, help="pause it from so many seconds into the load until that ends")
parser.add_argument("--promote", type=int, help="promote the standby so many seconds into the load")
parser.add_argument("--port", type=int, default=12100)
parser.add_argument("--primary", default="--stores 3 --servers 4", help="options of its `local up`")
parser.add_argument("--second", default="", help="the same for the standby's cluster")
parser.add_argument("--millis", default="80", help="the standby's round trip")
parser.add_argument("--signalbox", default=pathlib.Path(__file__).resolve().parents[3] / "bin/signalbox")
options, fleet_options = parser.parse_known_args()
home, reader = options.dir, options.reader
clusters = ["primary", "second"][: 1 + (reader == "standby")]
pids, metrics, samples, children = {}, {}, [], []


def run(*words):
    return subprocess.run([options.signalbox, *map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


def spawn(*words):
    with open(home / f"{words[0]}.log", "w") as log:
        children.append(subprocess.Popen([options.signalbox, *map(str, words)], stdout=log, stderr=log))
    return children[-1]


def start_reader():
    places = [home / "primary", home / "archive"] if reader == "archive" else [home / "second", "--primary", home / "primary"]
    pids[reader] = spawn(reader, "--dir", *places).pid


def gauge(cluster, name):
    text = urllib.request.urlopen(f"http://{metrics[cluster]}/metrics", timeout=5).read().decode()
    return float(re.search(rf"^signalbox_{reader.replace('none', 'archive')}_{name} (.*)", text, re.M)[1])


def cpu_seconds(pid):
    return sum(map(int, pathlib.Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def sample():
    while True:
        try:
            now = {"time": time.time(), "cpu": {name: cpu_seconds(pid) for name, pid in list(pids.items())}}
            samples.append(now | {"lag": gauge(clusters[-1], "lag_seconds"), "mb": gauge("primary", "backlog_bytes") / 1e6})
        except OSError:
            pass  # A promotion ends the primary's servers.
        time.sleep(0.25)


def await_until(condition, seconds):
    begun = time.time()
    while not condition() and time.time() < begun + seconds:
        time.sleep(0.05)
    return time.time() - begun


def report():
    result = json.loads((home / "run.json").read_text())
    for stage in result["stages"]:
        span = stage["measured"]
        seen = [it for it in samples if span["fromMillis"] <= it["time"] * 1e3 <= span["toMillis"]]
        cores = {}
        for name, before in seen[0]["cpu"].items():
            kind = name.split("-")[0]
            cores[kind] = cores.get(kind, 0) + (seen[-1]["cpu"][name] - before) / (seen[-1]["time"] - seen[0]["time"])
        lags = [it["lag"] for it in seen]
        print(f"{reader}: {stage['writesPerSecond']:.0f}/s p99 {stage['writeP99Ms']:.0f} ms, wrong {result['wrongAnswers']},",
              f"lag {statistics.median(lags):.2f} most {max(lags):.2f} s, cores", *(f"{k} {v:.2f}" for k, v in cores.items()))


home.mkdir()
try:
    for number, cluster in enumerate(clusters):
        table = run("local", "up", "--dir", home / cluster, "--port", options.port + 100 * number, *vars(options)[cluster].split())
        for line in re.findall(r"^(?:store|server)-.*", table, re.M):
            pids["its_" * number + line.split()[0]] = line.split()[2]
            if line.startswith("server-1"):
                metrics[cluster] = re.findall(r"127\.0\.0\.1:\d+", line)[-1]
    if reader == "standby":
        run("local", "slow-link", "--dir", home / "second", "primary", "--millis", options.millis)
    if reader != "none" and not options.late:
        start_reader()
        await_until(lambda: re.search("Following|Wrote a base", (home / f"{reader}.log").read_text()), 60)
    threading.Thread(target=sample, daemon=True).start()
    fleet = spawn("bench", "fleet", "--connect", (home / "primary/connect").read_text().strip(), "--keep",
                  "--node", f"{pids['store-1']}=store-1", "--output", home / "run.json", *fleet_options)
    has_ended = lambda: fleet.poll() is not None
    await_until(lambda: has_ended() or re.search("(?i)warm|ramp|rais", (home / "bench.log").read_text()), 300)
    if options.late:
        start_reader()
    (home / "pids").write_text("".join(f"{name} {pid}\n" for name, pid in pids.items()))  # For a profiler.
    if options.promote is not None:
        await_until(has_ended, options.promote)
        begun, lag = time.time(), samples[-1]["lag"]
        (home / "promote.log").write_text(run("promote", "--dir", home / "second"))
        print(f"promoted in {time.time() - begun:.1f} s, from {lag:.1f} s behind")
    else:
        if options.pause is not None:
            await_until(has_ended, options.pause)
            os.kill(pids[reader], signal.SIGSTOP)
        fleet.wait()
        report()
        if options.pause is not None:
            before = samples[-1]
            os.kill(pids[reader], signal.SIGCONT)
            took = await_until(lambda: samples[-1]["lag"] < 1, 30)
            print(f"worked off {before['mb'] - samples[-1]['mb']:.0f} of {before['mb']:.0f} MB in {took:.1f} s")
    if reader != "none":
        print("s/MB behind, every 8 s:", *(f"{it['lag']:.1f}/{it['mb']:.0f}" for it in {int(it["time"] / 8): it for it in samples}.values()))
        stages = re.findall(r"([\d.]+) s  (Cop\w+|Catching up, round \d+|Wr\w+|Verifying)", (home / f"{reader}.log").read_text())
        print("first at s:", *reversed([f"{stage.split()[-1]} {at}," for stage, at in {stage: at for at, stage in reversed(stages)}.items()]))
finally:
    for child in children:
        child.kill()
    for cluster in clusters:
        run("local", "down", "--dir", home / cluster)
        for data in filter(pathlib.Path.is_dir, (home / cluster).glob("store-*")):
            shutil.rmtree(data)
