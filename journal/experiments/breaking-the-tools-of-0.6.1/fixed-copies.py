#!/usr/bin/env python3
"""Dumps of numbered names, and a load beside a consumer while store nodes are killed. It only prints what happens."""
from lab import *
import json
with Lab() as lab:
    a=lab.cluster("a",stores=3); [a.store(n) for n in (1,2,3)]; a.server()
    cl=connect(a.port())
    kinds={"phones":[f"{2015550100+n*7919}" for n in range(30)],"secs":[f"{1500000000+n*86400}" for n in range(30)],"ms":[f"e{1700000000000+n*86400000}" for n in range(30)],
      "ids":[f"u{1000000000+n*1234567}" for n in range(30)],"pad":[f"s{n*1000003:010d}" for n in range(30)],"one":["acct-1234567890"],"dates":[f"202701{n+1:02d}1200" for n in range(20)]}
    cl.create("/t")
    for k,v in kinds.items(): cl.create("/t/"+k); cl.create_many(f"/t/{k}/{x}" for x in v)
    lab.run("tree","dump",*a.config,"/t","--output","t.jsonl")
    say([l for l in open(lab.path("t.jsonl")) if '"/t/one' in l])
    lab.run("tree","rm",*a.config,"-r","--yes","/t",must=False)
    lab.run("tree","load",*a.config,"t.jsonl",must=False,show=3,env={"HOME":"/dev/null/x","XDG_STATE_HOME":""})
    cl=connect(a.port())
    say({k:cl.create(f"/t/{k}/n-",b"",SEQUENTIAL)[-10:] for k in kinds})
    for name,lines in dict(hand=[{"path":"/h/"+k+"/"+x} for k in("phones","secs","ms","ids","one","dates") for x in kinds[k]],high=[{"path":"/hq","nextSequence":100000000}]).items():
        open(lab.path(name),"w").write("".join(json.dumps(l)+"\n" for l in lines))
    cl.create("/h"); [cl.create("/h/"+k) for k in kinds]
    lab.run("tree","load",*a.config,"hand",must=False,show=3)
    lab.run("tree","load",*a.config,"high",must=False,show=4,env={"HOME":"/dev/null/x","XDG_STATE_HOME":""})
    N=12000
    open(lab.path("q"),"w").write('{"path":"/r","nextSequence":%d}\n'%N+"".join('{"path":"/r/job-%010d"}\n'%n for n in range(N)))
    cl=connect(a.port()); cl.create("/r"); got=[]; runs=True
    def consume():
        c=None
        while runs:
            try:
                c=c or Client(a.port(),30,60)
                names=c.children("/r")
                for x in names: c.send(2,text("/r/"+x)+i32(-1))
                for x in names: c.reply(); got.append(x)
                time.sleep(.01)
            except (OSError,Refused,Expired) as e: say("consumer",repr(e)); c=None; time.sleep(.2)
    t=threading.Thread(target=consume,daemon=True); t.start()
    p=lab.start("load",SIGNALBOX,"tree","load",*a.config,"q","--rate","500")
    wait_for("jobs",lambda:got); n=0
    while p.poll() is None and n<6:
        k=n%3+1; n+=1
        a.stores[k].send_signal(signal.SIGSTOP); time.sleep(1); lab.kill(a.stores[k]); a.store(k); time.sleep(6)
    p.wait(); time.sleep(3); runs=False; t.join()
    say(lab.log("load")[-400:],"kills",n,"consumed",len(got),"distinct",len(set(got)),"left",len(connect(a.port()).children("/r")))
