"""stages.py DIR CLUSTER_JSON FROM_NANOS TO_NANOS: where the traced writes waited, following each one's last part."""
import sys,glob,json,struct,re,os,collections
from bisect import bisect_left as B
d=sys.argv[1]; roles={p['pid']:p['role'] for p in json.load(open(sys.argv[2]))['processes']}; t0,t1=int(sys.argv[3]),int(sys.argv[4])
sent={};recv={};batches=collections.defaultdict(list);marks=collections.defaultdict(list);writes=[];pauses={};byrole=collections.defaultdict(list)
for f in glob.glob(d+'/*.trace'):
    pid,me=map(int,os.path.basename(f)[:-6].split('-'))
    if pid not in roles: continue
    with open(f,'rb') as file:
        w=None;more=True
        while more:
            for k,t,a,b in struct.iter_unpack('<4q',file.read(1<<18) or bytes(32)):
                if k==0: more=False;break
                if k==4 or k==5:
                    if w: w+=[t,a,b]
                elif k==3:
                    w=[me,t,a,b] if t0<a<t1 else None
                    if w: writes.append(w)
                elif t0<t<t1+5e9:
                    if k==1:
                        sent.setdefault((me,b,a),t)
                        if roles[pid]=='storage': batches[me,b].append((t,a))
                    elif k==2: recv.setdefault((b,me,a),t)
                    else: marks[me,k].append(t)
    found=re.findall(r'\[(\d+)ns\].*Reaching safepoint: (\d+) ns.*Total: (\d+) ns',open(f'{d}/{pid}.pauses').read())
    pauses[me]=[(int(e)-int(n),int(e)) for e,r,n in found if t0<int(e)<t1+5e9]
    byrole[roles[pid]]+=[(int(n)/1e6,int(r)/1e6) for e,r,n in found if t0<int(e)<t1 and int(n)>1e6]
def after(l,t):
    i=B(l,t); return l[i] if i<len(l) else 1e30
def paused(p,a,b): return sum(max(0,min(e,b)-max(s,a)) for s,e in pauses.get(p,[]) if e>a and s<b)
rows=collections.defaultdict(list)
for w in writes:
    if len(w)<10: continue
    g,end,arr,tick,cut,s,key,l,got,flags=w; stages=None; kind='resent' if flags&2 else 'bynode' if key==0 else 'plain'
    if kind=='plain':
        try:
            out=sent[g,s,cut]; read=recv[g,s,cut]; bs=batches[s,l]; bt,bid=bs[B(bs,(read,))]; lr=recv[s,l,bid]; rs=sent[l,g,key]
            rel=min(rs,after(marks[l,6],lr)); dur=min(rs,after(marks[l,7],rel))
            ts=[arr,tick,out,read,bt,lr,rel,dur,rs,got,end]
            stages=[y-x for x,y in zip(ts,ts[1:])]+[paused(g,arr,out)+paused(g,rs,end),paused(s,out,bt),paused(l,bt,rs)]
        except (KeyError,IndexError): kind='lost'
    rows[flags&1].append((end-arr,kind,stages,tick-arr))
ALL=rows
print('ms: tick pack >node append >log release sync quorum >gw answer | gcG gcS gcL')
for wide,r in sorted(rows.items()):
    r.sort(key=lambda x:x[0]); n=len(r)
    for name,part in (('mid',r[n*2//5:n*3//5]),('1%',r[n*985//1000:n*998//1000])):
        c=collections.Counter(x[1] for x in part); p=[x[2] for x in part if x[2]]
        if wide or name=='1%': print('wide' if wide else 'site',name,f'{sum(x[0] for x in part)/len(part)/1e6:.0f}:',*(f'{sum(v)/len(p)/1e6:.0f}' for v in zip(*p)),*(f'{k} {100*v//len(part)}%' for k,v in c.items() if k!='plain'))
for role,p in sorted(byrole.items()):
    if role!='controller' and p:
        p.sort(); top=p[len(p)*97//100:]
        print(f'{role[0]} pauses {len(p)} p50 {p[len(p)//2][0]:.0f} top3% {sum(x[0] for x in top)/len(top):.0f} reach {sum(x[1] for x in top)/len(top):.0f}',end='; ')
print()
