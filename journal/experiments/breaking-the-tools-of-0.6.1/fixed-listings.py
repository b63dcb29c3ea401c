#!/usr/bin/env python3
"""PROXY headers, recursive listings past closed znodes, and interleaved pages. It only prints what happens."""
from lab import *
def names(body):
    out,at=[],4
    for _ in range(struct.unpack_from(">i",body)[0]):
        n=struct.unpack_from(">i",body,at)[0]; out.append(body[at+4:at+4+n].decode()); at+=4+n
    return out
with Lab() as lab:
    a=lab.cluster("a",server_proxy__protocol__from="127.0.0.2"); a.store(); a.server()
    cl=connect(a.port(),patience=60)
    hs=text(struct.pack(">iqiq",0,0,10000,0)+text(bytes(16))+b"\0")
    F="ffff:"*7+"ffff"
    v2=b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c"+bytes([10,1,2,3,10,0,0,1,10,10,8,133])
    for line in ["PROXY TCP4 10.1.2.3 10.0.0.1 5 2181\r\n","PROXY TCP4 10.1.2.3 10.0.0.1 0 0\r\n","PROXY UNKNOWN\r\n",f"PROXY UNKNOWN {F} {F} 65535 65535\r\n",f"PROXY TCP6 {F} {F} 65535 65535\r\n","PROXY TCP6 ::ffff:10.1.2.3 ::ffff:10.0.0.1 5 6\r\n","PROXY TCP6 ::1 ::1 5 6\r\n",v2,
        "PROXY TCP4 10.1.2.3 10.0.0.1 65536 1\r\n","PROXY TCP4 ::1 ::1 5 1\r\n","PROXY TCP6 10.1.2.3 10.0.0.1 5 1\r\n","PROXY TCP4 010.1.2.3 10.0.0.1 5 1\r\n","PROXY TCP4 10.1.2.3 10.0.0.1 5 1\n","PROXY "+"x"*200]:
        b=line if isinstance(line,bytes) else line.encode(); res=[]
        for mode in "whole","bytes":
            s=socket.create_connection(("127.0.0.1",a.port()),5,("127.0.0.2",0)); s.setsockopt(6,socket.TCP_NODELAY,1)
            try:
                if mode=="whole": s.sendall(b+hs)
                else:
                    for x in b: s.sendall(bytes([x])); time.sleep(.002)
                    s.sendall(hs)
                res.append("session" if s.recv(100) else "closed")
            except OSError as e: res.append(type(e).__name__)
            s.close()
        say(b[:50],res)
    # recursive listings against a model
    rnd=random.Random(1); SHUT=[(30,"world","anyone")]
    def many(items):
        for at in range(0,len(items),500):
            assert cl.call(14,b"".join(struct.pack(">i?i",1,False,-1)+text(p)+text(b"")+acl(OPEN if o else SHUT)+i32(0) for p,o in items[at:at+500])+struct.pack(">i?i",-1,True,-1))[:4]==i32(1)
    for root,shape in ({} if CONTROL else {"/mix":[(40,.5),(30,.3),(8,.5)],"/wide":[(60000,.001)],"/half":[(90000,.5)],"/two":[(4,1),(12000,.002)]}).items():
        cl.create(root); level,want,total=[root],[],0
        for width,p in shape:
            items=[(f"{x}/{n:06d}",rnd.random()<p) for x in level for n in range(width)]; many(items); total+=len(items)
            level=[x for x,o in items if o]; want+=level
        for limit in 1,5,50,300,5000,40000,100000,2**31-1:
            t=time.time()
            try: r=names(cl.call(507,text(root)+i32(limit))); r="ok" if r==want[:limit] else f"WRONG {len(r)}"
            except Refused as e: r=f"refused {e}"
            say(root,total,len(want),limit,r,round(time.time()-t,2))
    # 40 interleaved listings whose children are consumed, with pages asked for twice
    cl.create("/p"); dirs=[f"/p/{n}" for n in range(40)]; cl.create_many(dirs); cl.create_many(f"{d}/{n:03d}" for d in dirs for n in range(30))
    cur={d:-2**63 for d in dirs}; seen={d:[] for d in dirs}
    while cur:
        for d in list(cur):
            ask=lambda: cl.call(71,text(d)+i32(4)+struct.pack(">q",cur[d])+i32(0)+b"\0")
            b=ask(); assert names(ask())==names(b); seen[d]+=names(b); cur[d]=struct.unpack(">q",b[-12:-4])[0]
            for x in names(b): cl.delete(d+"/"+x)
            if cur[d]==-1: del cur[d]
    say("pages",all(v==[f"{n:03d}" for n in range(30)] for v in seen.values()))
    say([l[:200] for l in lab.log("a-server-1").splitlines() if "WARN" in l or "ERROR" in l or "Exception" in l][:8])
