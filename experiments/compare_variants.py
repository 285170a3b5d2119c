#!/usr/bin/env python3
"""compare_variants.py 'variant;variant' rounds bench-options...: alternates the variants within one run, 3 s each (the first is dropped)."""
import collections,glob,json,os,re,shutil,statistics as st,subprocess,sys,tempfile,threading,time
vs=sys.argv[1].split(';');rounds=int(sys.argv[2]);P=int(os.environ.get('X_P',3))
d=os.environ.get('X_DIR') or tempfile.mkdtemp(dir='/dev/shm');os.environ['X_DIR']=d
def put(v): open(d+'/variant','w').write(v)
put('!'+vs[-1])
out=open(d+'/report','w+')
b=subprocess.Popen(['./relaymem','bench','--json','--duration',str(P*rounds*len(vs))]+sys.argv[3:],stdout=out,stderr=subprocess.PIPE,text=True)
log=[]
for l in b.stderr:
    log.append(l)
    if l.startswith('Measuring for'):break
else: sys.exit(''.join(log[-5:]))
t0=time.monotonic();threading.Thread(target=b.stderr.read,daemon=True).start()
def nice(n):
    for t,x in threads().items():
        if x[0]=='sn': os.setpriority(os.PRIO_PROCESS,int(t.split('/')[-1]),n)
def threads():
    r={}
    for h in glob.glob(d+'/h*'):
        for t in glob.glob('/proc/'+h.split('/h')[-1]+'/task/*'):
            try: r[t]=(open(t+'/comm').read()[:2],*map(int,open(t+'/schedstat').read().split()))
            except OSError: pass
    return r
T=collections.defaultdict(lambda:collections.defaultdict(lambda:[0,0,0]))
N=collections.defaultdict(collections.Counter)
for i in range(rounds*len(vs)):
    v=vs[i%len(vs)];put('!'+v);nice(10 if 'v1' in v else 0);time.sleep(max(0,t0+i*P+.9-time.monotonic()));put(v);a=threads();t1=time.monotonic()
    time.sleep(max(0,t0+i*P+P-.15-time.monotonic()));z=threads();dt=time.monotonic()-t1
    for k in z.keys()&a.keys():
        N[v][k.split('/')[2]]+=(z[k][1]-a[k][1])/dt/rounds/1e9
        if os.environ.get('X_L',k.split('/')[2])!=k.split('/')[2]:continue
        for j in range(3):T[v][z[k][0]][j]+=(z[k][j+1]-a[k][j+1])/dt/rounds
put('!z0');b.wait();out.seek(0);r=json.load(out)
H=collections.defaultdict(lambda:collections.defaultdict(lambda:[0]*160))
for h in glob.glob(d+'/h*'):
    for l in open(h):
        v,n,a=l.split('|');H[v][n]=[x+y for x,y in zip(H[v][n],json.loads(a))]
def q(h,p):
    c=0
    for i,x in enumerate(h):
        c+=x
        if c>=p*sum(h):return '%.1f'%(((i%8+8.5)*2**(i//8)-8)/1000)
print('ok' if r['correct'] else 'WRONG','steal %.1f'%float(r['resources']['steal_percent']),'gen %.1f'%float(r['resources']['generator_cpu_micros_per_request']))
for k,v in enumerate(vs):
    s=[x for i,x in enumerate(r['timeline']) if i%P and i//P%len(vs)==k]
    m=lambda f:st.median(float(f(x)) for x in s)
    L=lambda c,p:'%.1f'%m(lambda x:(x['requests'].get(c)or{}).get(p,0))
    h=H[v];ok,bad=sum(h['ok']),sum(h['fail']);g=m(lambda x:x['requests']['goodput'])
    o=[v,'%dk'%(g/1000),'cpu%.1f'%m(lambda x:x['resources']['target_cpu_micros_per_request']),'r'+L('recalls','p50_ms')+'/'+L('recalls','p99_ms'),'w'+L('writes','p50_ms')+'/'+L('writes','p99_ms')]
    if ok:o.append('P%d F%.1f(%.1f,%.1f)'%(ok*32/(g*.893*(P-.9)*rounds)*100,bad*100/ok,sum(h['f_timeout'])*100/ok,sum(h['f_overdue'])*100/ok))
    if os.environ.get('X_H','1')=='1':
        o+=[n[:2]+q(x,.5)+'/'+q(x,.99) for n,x in sorted(h.items()) if sum(x) and n not in('ok','fail','f_timeout','f_overdue')]
    if os.environ.get('X_T','1')=='1':
        o+=['%s%.1f+%.1f/%d'%(n.upper()[0],T[v][n][0]/1e9,T[v][n][1]/1e9,T[v][n][2]/1e3) for n in('io','re','ap','wa')]
    if os.environ.get('X_N'):o.append('N'+','.join('%.1f'%x for x in sorted(N[v].values())))
    o.append('S'+','.join('%.0f'%float(x['requests']['recalls']['p99_ms']) for x in s));print(*o)
shutil.rmtree(d)
