#!/usr/bin/env python3
"""A backup that is paused while its store restarts, or is set back. It only prints what happens."""
from lab import *
with Lab() as lab:
    a=lab.cluster("a"); a.store(); a.server()
    cl=connect(a.port()); cl.create("/d"); cl.create_many((f"/d/{n}" for n in range(60000)),b"x"*500); cl.close()
    lab.run("backup",*a.config,"plain.bak",show=5)
    for how in "term","kill","reboot","lost":
        if how=="lost":
            lab.kill(a.stores[1],how=signal.SIGTERM); shutil.copytree(lab.path("a-store-1"),lab.path("snap")); a.store()
            cl=connect(a.port()); [cl.set("/d/1",b"y") for _ in range(50)]
        p=lab.start("b-"+how,SIGNALBOX,"backup",*a.config,how+".bak")
        wait_for("start",lambda: any(os.path.getsize(f)>0 for f in glob.glob(lab.path("*"+how+"*"))+glob.glob(lab.path(".*"+how+"*"))) or p.poll() is not None,pause=.005)
        time.sleep(.2); p.send_signal(signal.SIGSTOP); say(how,"paused at",repr(lab.log("b-"+how)[-100:]),p.poll())
        lab.kill(a.stores[1],how=signal.SIGTERM if how in("term","lost") else signal.SIGKILL)
        if how=="reboot": forget_marks(lab)
        if how=="lost":
            lab.kill(a.servers[1]); shutil.rmtree(lab.path("a-store-1")); os.rename(lab.path("snap"),lab.path("a-store-1")); a.server()
        a.store()
        cl=connect(a.port()); [cl.set("/d/1",b"z") for _ in range(200)]; cl.close()
        p.send_signal(signal.SIGCONT); say(how,"exit",p.wait(),lab.log("b-"+how)[-500:])
