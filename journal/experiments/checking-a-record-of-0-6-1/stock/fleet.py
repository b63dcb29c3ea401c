#!/usr/bin/env python3
"""Stock clients of several kinds raise four protected counters, each with a watch, until SIGTERM. For stress.py's --beside.

They print ACK and UNKNOWN for sets, EVENT, HOLD and FREE for locks, EXPIRED, ERROR, and WRONG if a read passed its event.
`fleet.py prepare` builds them, and makes a Kerberos realm, in $STOCK. It needs MIT's KDC on the PATH, and $CHECKOUT built.
"""
import collections, glob, os, signal, subprocess, sys, threading, time
HERE, S, CHECKOUT = os.path.dirname(os.path.abspath(__file__)), os.environ["STOCK"], os.environ["CHECKOUT"]
os.environ.update(KRB5_CONFIG=S + "/krb5.conf", KRB5_KDC_PROFILE=S + "/krb5.conf", NODE_PATH=CHECKOUT + "/testing/system/target/node/node_modules")
JAVA, KRB = os.environ["JAVA_HOME"] + "/bin/java", "-Djava.security.krb5.conf=%s/krb5.conf" % S
if sys.argv[1:] == ["prepare"]:
    open(S + "/krb5.conf", "w").write(f"[libdefaults]\ndefault_realm=T\ndns_lookup_kdc=false\nrdns=false\n[realms]\nT={{\nkdc=127.0.0.1:8888\nkdc_listen=127.0.0.1:8888\nkdc_tcp_listen=127.0.0.1:8888\ndatabase_name={S}/db\nkey_stash_file={S}/stash\n}}\n[dbmodules]\ndb_module_dir={os.environ['KDB']}\n")
    module = 'com.sun.security.auth.module.Krb5LoginModule required useKeyTab=true storeKey=true keyTab="%s/%s.keytab" principal="%s@T";'
    open(S + "/jaas", "w").write("Server { %s };\nClient { %s };\n" % (module % (S, "server", "zookeeper/localhost"), module % (S, "ann", "ann")))
    jars = [it for it in glob.glob(CHECKOUT + "/dist/*/chaos/*.jar") if os.path.basename(it).startswith(("zookeeper", "slf4j", "netty", "commons"))]
    open(S + "/cp", "w").write(":".join([S] + jars + glob.glob(os.path.expanduser("~/.m2/repository/org/apache/curator/*/5.9.0/*.jar"))))
    sys.exit(subprocess.run(f"""kdb5_util create -s -P x; for p in zookeeper/localhost:server ann:ann; do kadmin.local -q "addprinc -randkey ${{p%:*}}"; kadmin.local -q "ktadd -k {S}/${{p#*:}}.keytab ${{p%:*}}"; done
        gcc -o {S}/c counter.c -lzookeeper_mt -lpthread && GO111MODULE=off GOPATH=/usr/share/gocode go build -o {S}/go counter.go && {JAVA}c -proc:none -cp $(cat {S}/cp) -d {S} Counter.java""", shell=True, cwd=HERE).returncode)

from kazoo.client import KazooClient
from kazoo.security import make_acl, make_digest_acl
def client():
    c = KazooClient(os.environ["CONNECT"], auth_data=[("digest", "u:p")])
    return c.start(60) or c
c = client()
c.create("/s/e", makepath=True)
[c.create("/s/k%d" % k, acl=[make_digest_acl("u", "p", all=True), make_acl("sasl", "ann@T", all=True)]) for k in range(4)]
c.stop()
commands = {"kdc": ["krb5kdc", "-n"], "c": [S + "/c"], "go": [S + "/go"], "node": ["node", HERE + "/counter.js"], "kazoo": [sys.executable, HERE + "/counter.py"],
            "java": [JAVA, "-Xmx200m", "-XX:TieredStopAtLevel=1", KRB, "-Djava.security.auth.login.config=%s/jaas" % S, "-Dzookeeper.server.principal=zookeeper/localhost@T", "-cp", open(S + "/cp").read(), "Counter"]}
if os.path.exists(HERE + "/keeper.js"):
    commands["clickhouse"] = ["node", HERE + "/keeper.js"]
tally, acks, unknown, holder, heard, last, wrong = collections.defaultdict(collections.Counter), collections.defaultdict(dict), collections.Counter(), {}, collections.defaultdict(list), {}, []
def flag(*what): wrong.append(what), print(time.strftime("%H:%M:%S"), *what, flush=True)
def follow(name, process):
    for line in process.stdout:
        w = line.split() or [""]
        tally[name][w[0] if w[0].isupper() else "other"] += 1
        if w[0] == "ACK":
            last[name] = time.time()
            if w[2] in acks[w[1]]: flag("acknowledged twice", name, line)
            acks[w[1]][w[2]] = int(w[3]) if w[3:] else 0
        elif w[0] == "UNKNOWN": unknown[w[1]] += 1
        elif w[0] == "HEARD": heard[w[1], w[2]].append(int(w[3]))
        elif w[0] == "HOLD":
            if holder.get(w[1]): flag("two holders", line, holder[w[1]])
            holder[w[1]] = w[2]
        elif w[0] == "FREE": holder[w[1]] = None
        elif w[0] == "WRONG": flag(name, line.strip())
        if w[0] not in ("ACK", "HEARD", "HOLD", "FREE", "EVENT", "WRONG"): print(time.strftime("%H:%M:%S"), name, line.strip()[:200], flush=True)
running = {name: subprocess.Popen(it, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for name, it in commands.items()}
readers = [threading.Thread(target=follow, args=it) for it in running.items()]
[it.start() for it in readers]
stop = threading.Event()
signal.signal(signal.SIGTERM, lambda *_: stop.set())
stop.wait()
[flag(name, "ended by itself") for name, it in running.items() if it.poll() is not None]
[flag(name, "is stuck") for name, at in last.items() if at < time.time() - 10]
[it.kill() for it in running.values()], [it.join() for it in readers]
c = client()
for k, got in acks.items():
    if not max(map(int, got)) <= c.get(k)[1].version <= len(got) + unknown[k] + 12: flag("wrong count", k)
for (session, k), zxids in heard.items():
    if zxids != sorted(zxids) or {z for z in acks[k].values() if zxids[0] < z < zxids[-1]} - set(zxids): flag("a gap or disorder", session, k)
for name, it in tally.items(): print("TALLY", name, dict(it))
os._exit(sys.stdout.flush() or bool(wrong))
