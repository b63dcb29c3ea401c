#!/usr/bin/env python3
"""An archive across planned moves. MODE is read, unread or twice. It only prints what happens."""
from lab import *
MODE=os.environ.get("MODE","read")
with Lab() as lab:
    a,b,c=lab.cluster("a"),lab.cluster("b"),lab.cluster("c")
    a.store(),a.server(),b.store()
    cl=connect(a.port()); cl.create("/d"); cl.create_many(f"/d/{n}" for n in range(20))
    def arch(x):
        return lab.start("arch-"+x.name,SIGNALBOX,"archive",*x.config,"arc")
    def hist(): return lab.run("history","--archive","arc","/d","--recursive",must=False,show=8)
    p=arch(a); wait_for("base",lambda:"base" in lab.log("arch-a").lower()); time.sleep(3)
    cl.set("/d/0",b"x"); at=hex(cl.last); cl.delete("/d/1"); time.sleep(1)
    if MODE=="unread": lab.kill(p)
    cl.delete("/d/2"); cl.close()
    def move(x,y):
        x.stop_servers()
        lab.run("backup","--planned-move",*x.config,x.name+".bak")
        lab.run("restore","--planned-move",*y.config,x.name+".bak"); y.server()
    move(a,b)
    cl=connect(b.port()); cl.delete("/d/3"); z3=hex(cl.last); cl.close()
    if MODE=="twice":
        c.store(); move(b,c); b=c
        cl=connect(b.port()); cl.delete("/d/4"); cl.close()
    lab.kill(p); p=arch(b); time.sleep(6)
    cl=connect(b.port()); cl.delete("/d/5"); time.sleep(1); until=hex(cl.last)
    say(lab.log("arch-a"),lab.log("arch-"+b.name)); hist()
    lab.run("restore",*b.config,"--archive","arc","--path","/d","--at",at,"--deleted-until",until,must=False,show=4)
    say(len(connect(b.port()).children("/d")),"children")
    lab.run("restore",*b.config,"--archive","arc","--path","/d","--to","/e","--at",z3,must=False,show=4)
    try: say(len(connect(b.port()).children("/e")),"children at z3")
    except Refused: pass
    say(lab.log("arch-"+b.name)); hist()
    n=lab.cluster("n"); n.store(); lab.run("restore",*n.config,"--archive","arc","--at",z3,must=False,show=3); n.server(); say(len(connect(n.port()).children("/d")),"children in a new store")
