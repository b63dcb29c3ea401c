#!/usr/bin/env python3
"""Plays steps, which semicolons part, against real nodes. Give it seven cores and a network of its own.

    play.py bin/signalbox 'up 1 2; A open fleet n=8000 t=10; A rate fleet r=60000; wait 30; kill server-1; wait 30'

  up STORES SERVERS [SETTING...]   each server gets a core, and the stores share STORE_CORES (1). 'tls' is a setting too
  A COMMAND, B COMMAND             for one of two crowds: see crowd/main.go
  java NAME COUNT T PAUSE [PATH]   stock clients: see Auditor.java
  writers NAME COUNT T PAUSE       stock clients whose effects 'check NAME...' looks up: see Refusals.java
  wait SECONDS [STEP], kill|term|start|pause|resume NODE..., disk MILLIS [NODE...], census GROUP DIRS, metrics PATTERN, sh COMMAND

Exits with 1 if a live session was lost, an answer was wrong or a node stopped by itself."""
import re
from lab import *

SIGNALS = dict(kill=signal.SIGKILL, term=signal.SIGTERM, pause=signal.SIGSTOP, resume=signal.SIGCONT)


def run():
    crowds, loads, stock, stopped, last, spent = {}, [], [], set(), [ticks()], {}

    def machine():
        line, last[0] = cpu_since(last[0]), ticks()
        for name, p in {**cluster.processes, **{n: c.process for n, c in crowds.items()}}.items():
            if p.poll() is None:
                used, (before, when) = sum(map(int, open("/proc/%d/stat" % p.pid).read().split()[13:15])), spent.get(p.pid, (0, 0))
                line, spent[p.pid] = line + " %s:%d" % (name, (used - before) / (now() - when)), (used, now())
        return "|| " + line + "".join(" DEAD " + n for n in cluster.dead() if n not in stopped)

    for verb, *words in (step.split() for step in sys.argv[2].split(";") if step.strip()):
        verb == "wait" or say(">", verb, *words)
        if verb == "up":
            stores, servers, shared, each = int(words[0]), int(words[1]), setting("STORE_CORES", 1), setting("SERVER_CORES", 1)
            options, rest = [w for w in words[2:] if w != "tls"], CORES[shared + servers * each:]
            if "tls" in words:
                sh("mkdir {0}/tls; cd {0}/tls; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout tls.key -out tls.crt -subj /CN=localhost; cp tls.crt ca.crt".format(DIR))
                options += ["server.tls-dir=%s/tls" % DIR, "server.allow-plaintext=true", "server.require-certificate=false"]
            cluster = Cluster(CORES[:shared], [CORES[shared + i * each:][:each] for i in range(servers)], stores=stores, heap=setting("HEAP", "2g"), memory=setting("MEMORY", "2g"), options=options)
            where = " hosts=200 servers=" + cluster.connect
        elif verb in ("A", "B"):
            if verb not in crowds:
                crowds[verb] = Crowd(rest, verbose=bool(setting("VERBOSE", 0)))
                crowds[verb].tell("tree k n=%d" % setting("KEYS", 50000) + where * (len(crowds) == 1))
            crowd, known = crowds[verb], len(crowds[verb].lines)
            crowd.tell(" ".join(words[:2]) + where + " " + " ".join(words[2:]))
            loads += [(crowd, words[1])] * (words[0] == "open")
            loads = [l for l in loads if words[0] != "die" or l != (crowd, words[1])]
            [say(l) for l in crowd.lines[known:] if l.split()[0] in ("TALLY", "CODES", "WHERE", "STORY")]
        elif verb == "java":
            stock.append(Witnesses(rest, cluster.connect, *map(int, words[1:4]), words[0], watch=words[4:]).tell())
        elif verb == "writers":
            stock.append(Witnesses(rest, cluster.connect, *map(int, words[1:4]), words[0], source="Refusals").tell())
        elif verb == "check":
            for j in (j for j in stock if j.name in words):
                refused = j.tell("check", 40).rows("REFUSED")
                say(*j.rows("TALLY")[0], "refusals", len(refused), [" ".join(w[2:]) for w in sorted(refused, key=lambda w: float(w[5]))[:4]], collections.Counter(int(float(w[2])) for w in refused))
        elif verb == "wait":
            follow(float(words[0]), *loads, *stock, step=float((words + [10])[1]), more=machine)
        elif verb in SIGNALS:
            cluster.kill(*words, how=SIGNALS[verb]), stopped.update(words * (verb in ("kill", "term")))
        elif verb == "start":
            [(cluster.processes[n].wait(), cluster.start(n), stopped.discard(n)) for n in words]
        elif verb == "disk":
            [cluster.slow_disk(n, int(words[0])) for n in words[1:] or cluster.stores]
        elif verb == "census":
            crowd = next(c for c in crowds.values() if c.rows("DIED", words[0]))
            seen, left = crowd.last_seen(words[0], cluster.connect, int(words[1]))
            say("its last ephemeral was still there %.1f s after its death, and %d are left" % (seen - float(crowd.rows("DIED", words[0])[0][2]), left))
        elif verb == "metrics":
            [say(n, {k[10:]: round(v, 2) for k, v in cluster.metrics(n).items() if v and re.search(words[0], k)}) for n in cluster.processes]
        elif verb == "sh":
            say(sh(" ".join(words).format(dir=DIR, **{n.replace("-", ""): p.pid for n, p in cluster.processes.items()})))
    lost, wrong = [l for c in crowds.values() for l in c.lost()], [" ".join(w) for c in [*crowds.values(), *stock] for w in c.rows("WRONG")]
    [print(l[:1200]) for l in lost[:2] + lost[2:][-2:] + wrong[:4]]
    cluster.complaints(3)
    say("lost", dict(collections.Counter(" ".join(l.split()[:2]) for l in lost)), "wrong", len(wrong), [j.summary() for j in stock], cluster.rss())
    return lost or wrong or any(j.states("Expired") for j in stock) or set(cluster.dead()) - stopped


main(run)
