#!/usr/bin/env python3
"""Times multis over two of twelve busy znodes, with links of $MILLIS each way. CONTROL=1: only single sets."""
import os, random, struct, sys, threading, time
from cluster import Cluster, own_network, say
from more import Wire, field
own_network()
def put(k): return field(b"/k%d" % k) + field(b"x") + struct.pack(">i", -1)
def check(k): return field(b"/k%d" % k) + struct.pack(">i", -1)
def multi(*steps): return b"".join(struct.pack(">i?i", code, False, -1) + body for code, body in steps) + struct.pack(">i?i", -1, True, -1)
def key(): return int(41 ** random.random()) - 1
with Cluster(sys.argv[1], 1, 3, ["--set", "server.loops=1"]) as c:
    [Wire(c.addresses[0]).create(b"/k%d" % k, b"") for k in range(40)]
    [c.local("slow-link", n, "--millis", os.environ.get("MILLIS", "30")) for n in c.stores + c.servers]
    waits, end = {"set": [], "multi": [], "lost": []}, time.time() + 35
    def work(i):
        wire = None
        while not time.sleep(random.expovariate(2)) and time.time() < end:
            kind, began = "multi" if random.random() < 0.2 and not os.environ.get("CONTROL") else "set", time.time()
            try:
                wire = wire or Wire(c.addresses[i % 3], 30)
                wire.call(5, put(key())) if kind == "set" else wire.call(14, multi((13, check(key())), (5, put(key()))))
            except OSError:
                wire, kind = None, "lost"
            waits[kind].append(time.time() - began)
    threads = [threading.Thread(target=work, args=(i,)) for i in range(150)]
    [t.start() for t in threads], [t.join() for t in threads]
    for kind, l in waits.items():
        if l := sorted(l):
            say(kind, len(l), "median %.2f p99 %.2f worst %.2f s" % (l[len(l) // 2], l[len(l) * 99 // 100], l[-1]), c.load())
