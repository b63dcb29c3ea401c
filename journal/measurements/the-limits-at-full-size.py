#!/usr/bin/env python3
"""Sums up a run from a folder that has each machine's logs in a folder of its own: FOLDER NAME T ORIGIN."""
import collections, glob, json, sys

folder, name, T, origin = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
rows = lambda file, kind: [l.split() for f in glob.glob(f"{folder}/*/{file}.log") for l in open(f) if l.startswith(kind + " ")]
for stage in json.load(open(glob.glob(f"{folder}/*/{name}.json")[0]))["stages"]:
    if "timeline" in stage:
        line = stage["timeline"]
        rates = [round(s["counts"].get("writes acknowledged", 0) / s["seconds"] / 1000) for s in line]
        print("%d s:" % (line[0]["endMillis"] / 1000 - origin), stage["name"], {k: v for k, v in stage.items() if k in ("writesPerSecond", "writeP50Ms", "writeP99Ms")})
        print("   ", *rates)
        print("   ", {k: v for k, v in stage.get("counts", {}).items() if "gener" not in k})
for rack in "calm", "busy":
    died = float(rows(rack, "DIED")[0][2])
    print(rack, "rack died at", died, [("last seen at T + %.1f" % (float(w[2]) - died - T), w[3] + " left") for w in rows(rack, "LEFT")])
for file in "calm", "busy", "listeners":
    sums = collections.Counter()
    for w in rows(file, "SEC"):
        sums.update(dict(zip(w[3:-6:2], map(int, w[4:-6:2]))))
    print(file, +sums)
events = collections.Counter()
for w in rows("listeners", "SEC"):
    events[int(float(w[2])) // 10 * 10] += int(w[-7]) / 1e7
print("millions of events a second:", {at: round(n, 1) for at, n in sorted(events.items()) if n > .05})
for java in "java10", "java18":
    slowest = collections.defaultdict(float)
    for w in rows(java, "SLOW"):
        at = int(float(w[2])) // 10 * 10
        slowest[at] = max(slowest[at], float(w[4]))
    print(java, collections.Counter((w[4], int(float(w[2])) // 10 * 10) for w in rows(java, "STATE")), "\n    slowest writes:", dict(slowest))
