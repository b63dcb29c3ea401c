import os,sys,re,subprocess,glob,json,time,collections,threading,ctypes,struct
# trial.py q|f RATE:placement... changes where the kernel may run each thread, in a running cluster
size=sys.argv[1]; sweep=[(int(a.split(':')[0])*1000,a.split(':')[1]) for a in sys.argv[2:]]
d=f'/tmp/trial.{os.getpid()}'; env=dict(os.environ,TRIALMARK=d); opts=['--port','29000']+os.environ.get('OPTS','').split(); fleet='--seconds 5 '+os.environ.get('FLEET','')
if size=='q': fleet+=' --sessions 2000 --nodes 40000 --locks 500 --services 750 --threads 2'; opts+='--servers 1 --set server.loops=3 --set store.shard-loops=2'.split()
T=[]; libc=ctypes.CDLL(None)
def find():
    for p in sorted(glob.glob('/proc/[0-9]*')):
        try:
            if d.encode() in open(p+'/environ','rb').read():
                a=open(p+'/cmdline').read().split('\0'); r='S' if 'server' in a else 'T' if 'store' in a else 'G'
                for t in glob.glob(p+'/task/*') if a[0].endswith('java') else []:
                    m=open(t+'/comm').read().strip(); T.append((int(t.split('/')[-1]),r,p,'ji' if 'Compil' in m else 'gc' if m[0]=='Z' else 'to' if m[:3]=='to-' else m.replace('store-','')[:2]))
        except OSError: pass
    global ALL; ALL=sorted(os.sched_getaffinity(next(t[0] for t in T if t[3]=='se')))
def place(l):
    n=collections.Counter(); P={r:sorted({t[2] for t in T if t[1]==r}) for r in 'STG'}
    for tid,r,p,k in T:
        c=ALL; i=n[k]; n[k]+=1; j=P[r].index(p)
        if 'X' in l: c=ALL[16:]
        if 'L' in l and k=='se': c=ALL[i:i+1]
        if 'G' in l and k=='be': c=ALL[16+i%15:17+i%15]
        if 'M' in l: c=ALL[28+j:29+j] if k=='ma' and r=='T' else [x for x in c if x in ALL[:28]]
        if 'C' in l: c=ALL[23:] if r=='T' and k not in('ji','gc') or k=='to' else ALL[:23]
        if 'P' in l and k not in('ji','gc'): c=ALL[4*j:4*j+4] if r=='S' else ALL[16:23] if r=='T' else ALL[23:] if 'Q' in l else ALL
        try: os.sched_setaffinity(tid,c or ALL)
        except OSError: pass
        policy=3 if 'B' in l and k in('se','be','ji','gc') else 0
        piece=100000 if 'S' in l and k in('ma','to','sy','sh','ow') else 0
        libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,policy,0,0,0,piece,0,0),0)
def snap():
    c=collections.Counter()
    for tid,r,p,k in T:
        if k in KS:
            try:
                for x,v in enumerate(open(f'{p}/task/{tid}/schedstat').read().split()): c[k,x]+=int(v)
                c[k,3]+=int(re.search(r'nr_migrations +: +(\d+)',open(f'{p}/task/{tid}/sched').read())[1])
            except OSError: pass
    return c,time.time()
waits={}; KS='se to ma sh sy be'.split()
def watch(i):
    t=time.time()
    if not T: find()
    a,t0=snap(); time.sleep(3.4); b,t1=snap(); f=lambda k,x:(b[k,x]-a[k,x])/(t1-t0)
    waits[i]=' '.join(f"{k}{f(k,1)/1e9:.1f}"+(f"/{f(k,2)/1e3:.0f}/{f(k,3)/1e3:.0f}" if 'v' in sweep[i][1] else '') for k in KS)
    time.sleep(max(0,t+4.3-time.time())); place(sweep[min(i+1,len(sweep)-1)][1])
p=subprocess.Popen(['bin/measure','signalbox','--dir',d,'--rates',','.join(str(r+i) for i,(r,_) in enumerate(sweep)),'--fleet',fleet]+opts,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True,env=env,start_new_session=True)
out=[];i=0
for l in p.stdout:
    out.append(l)
    if i<len(sweep) and re.match(r' *[\d.]+ s ',l) and f'{sweep[i][0]+i:,}/s' in l: threading.Thread(target=watch,args=(i,)).start(); i+=1
if not os.path.exists(d+'/run-1.json'): print(''.join(out[-20:]))
for k,s in enumerate(json.load(open(d+'/run-1.json'))['stages']):
    if 'warm' not in sweep[k][1]: print(sweep[k][0]//1000,sweep[k][1],round(s['writeP50Ms'],1),*[round(s.get(x) or -1) for x in 'writeP99Ms readP99Ms generatorLagP99Ms serverMicrosPerWrite storeMicrosPerWrite generatorMicrosPerWrite idleCores'.split()],round(s['stolenCores'],1),waits.get(k,'').replace('0.','.'))
print(dict(collections.Counter(t[3] for t in T if t[3] in KS)),os.uname().release)
subprocess.run(['rm','-rf',d])
