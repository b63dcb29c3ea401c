#!/usr/bin/python3
"""Aims at a store node that stays behind, and at a server that takes no write. Usage: SIGNALBOX DIR SECONDS"""
import glob, os, random, re, subprocess, sys, threading, time
from kazoo.client import KazooClient
signalbox, folder, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3])
writing, longest, count = threading.Event(), [0, 0], [0]

def run(*words):
    return subprocess.run([signalbox, *words, "--dir", folder], capture_output=True, text=True).stdout

def write(number, address):
    client = KazooClient(address, timeout=30)
    client.start(60)
    paths = ["/w%d-%d" % (number, i) for i in range(32)]
    for path in paths:
        client.ensure_path(path)
    while writing.wait():
        began = time.time()
        try:
            for call in [client.set_async(path, os.urandom(8000)) for path in paths]:
                call.get(120)
            count[0] += len(paths)
        except Exception as failure:
            print("  server", number + 1, repr(failure), flush=True)
        longest[number] = max(longest[number], time.time() - began)
        time.sleep(0.02)

def leader():
    while not (found := re.search(r"^(\d) .*leader", run("status"), re.M)):
        time.sleep(1)
    return int(found[1])

def whole():
    began = time.time()
    while "survive the failure of any one" not in (text := run("status")):
        if time.time() - began > 50:
            print("STAYED BEHIND\n" + text, flush=True)
            break
    return time.time() - began

def lose_power(node):
    pid = open(folder + "/run/store-%d.pid" % node).read().split()[0]
    marks = re.findall(r"/dev/shm/\S+", open("/proc/%s/maps" % pid).read())
    run("local", "kill", "store-%d" % node)
    for mark in set(marks):
        os.remove(mark)
    return bool(marks)

run("local", "up", "--stores", "3", "--servers", "2")
try:
    for number, address in enumerate(open(folder + "/connect").read().strip().split(",")):
        threading.Thread(target=write, args=(number, address), daemon=True).start()
    end = time.time() + seconds
    while time.time() < end:
        kind = random.choice(["power", "power", "power", "cut"])
        longest[:] = 0, 0
        writing.set()
        time.sleep(3)
        head = leader()
        victim = random.choice([node for node in (1, 2, 3) if node != head or kind == "power"])
        if kind == "power":
            kind += " (mark lost: %s)" % lose_power(victim)
            time.sleep(random.uniform(0, 8))
            run("local", "start", "store-%d" % victim)
            head = leader()
            run("local", "kill", "store-%d" % head)
            time.sleep(random.uniform(1, 4))
            run("local", "start", "store-%d" % head)
        else:
            run("local", "cut", "store-%d" % victim)
            time.sleep(random.uniform(3, 15))
            run("local", "heal", "store-%d" % victim)
        time.sleep(2)
        writing.clear()
        print("%s of %d: whole after %.1f s, longest waits %.1f and %.1f s, %d writes" % (kind, victim, whole(), *longest, count[0]), flush=True)
finally:
    run("local", "down")
