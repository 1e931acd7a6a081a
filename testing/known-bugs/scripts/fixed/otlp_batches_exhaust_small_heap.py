"""Two senders of OTLP batches with new series (28 MB of keys each), beside moves and flushes, end a --small storage node with a 32 MiB buffer and a heap of 280 MiB. It has no control."""
import struct, random
import threading, time
from lib import Cluster, bg, ms, until, verdict
def varint(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
def field(number, content):
    content = content.encode() if isinstance(content, str) else content
    return varint(number << 3 | 2) + varint(len(content)) + content
def attributes(number, pairs): return b''.join(field(number, field(1, k) + field(2, field(1, v))) for k, v in pairs.items())
B = [.005, .01, .025, .05, .075, .1, .25, .5, .75, 1, 2.5, 5, 7.5, 10]
def res(job, labels): return {'service.name': job, 'service.instance.id': 'i', **{f'k8s{j}': f'{job}-{j}-'.ljust(48, 'v') for j in range(labels)}}
def body(job, t, n, labels, salt=0):
    pts = b''.join(field(1, attributes(9, {'route': f'/r/{i}'}) + b'\x19' + struct.pack('<Q', t * 10**6) + b'\x21' + struct.pack('<Q', 15 * (i + salt)) + b'\x29' + struct.pack('<d', i + salt)
               + field(6, struct.pack('<15Q', *[i + salt] * 15)) + field(7, struct.pack('<14d', *B))) for i in range(n))
    return field(1, field(1, attributes(1, res(job, labels))) + field(2, field(2, field(1, 'h') + field(9, pts + b'\x10\x02'))))
def send(c, b, g='g1'): return c.post('/v1/metrics', b, g, headers={'Content-Type': 'application/x-protobuf'})
def seen(c, job, t, g='g1', **p):
    s, a = c.query('sum(sum_over_time(h_bucket{job="%s"}[1ms])) or vector(0)' % job, g, time=t / 1000, **p)
    return float(a['data']['result'][0]['value'][1]) if s == 200 else None
def whole(n, salt): return 120 * (n * (n - 1) // 2 + n * salt)
def errors(c):
    for id in c.ids:
        L = [l for l in c.log(id).splitlines() if 'ERROR' in l or 'Exception' in l or 'OutOfMem' in l or 'nvariant' in l]
        if L: print(id, len(L), [l[:260] for l in L[:4]])
import collections
seed, secs = 2, 90; rnd = random.Random(seed)
c = Cluster(n=(3, 2, 1, 2), regions=2, init=['--partition-by', 'job'], opts={'g': '--gateway-buffer 256MiB --heap 900MiB', 's': '--write-buffer 32MiB --heap 280MiB', 'c': '--auto-split off --balance off'})
stop=False; st=collections.Counter(); bad=[]; sent=[]; small={}; T=ms()-3000_000; flying=threading.Event(); last={}
def check(r):
    ok=r['ok']; v=seen(c,r['job'],r['t'],rnd.choice(['g1','g2'])); st['read' if v is not None else 'readfail']+=1
    if v is not None and v not in [whole(r['n'],s) for s in r['may']]+([] if ok else [0]): bad.append((r,v)); print('BAD',r,v)
    return v
def big(w):
    r=random.Random(seed*10+w); k=0
    while not stop:
        k+=1; rec=dict(job=f'w{w}j{k if k%3 else 1}',t=T+k*1000,n=1200,may=[],ok=False)
        for salt in k, k+500:
            b=body(rec['job'],rec['t'],rec['n'],24,salt); flying.set()
            s,x=send(c,b,r.choice(['g1','g2'])); st[s]+=1
            if s==200: rec.update(ok=True,may=[salt])
            elif s not in (503,413): rec['may'].append(salt)
            check(rec)
            if s not in (200,503,504): break
        sent.append(rec)
def little(w):
    k=0
    while not stop:
        k+=1; s=c.write('\n'.join(f'm,job=s{j},w={w},id={k//3} v={k} {T+k}\no,job=s{j},w={w} v={k} {T+k//5}' for j in range(6)),f'g{k%2+1}')[0]; small[w,k]=s; st['l',s]+=1; time.sleep(.02)
ths=[bg(big,0),bg(big,1),bg(little,0),bg(little,1)]
end=time.time()+secs
while time.time()<end:
    flying.clear(); flying.wait(10); time.sleep(rnd.uniform(.1,1)); a=rnd.choice(["move", "flush"]); rs=c.regions()
    if not rs: continue
    r=rnd.choice(rs); ld=r.get('leader') or 's1'; st[a]+=1
    if a=='move': c.post(f"/admin/regions/{r['id']}/move",timeout=15)
    if a=='flush': c.post('/admin/flush',timeout=15)
    if a=='delete': c.delete('{job="none%d"}'%st[a],timeout=10); bg(c.post,'/api/v1/admin/tsdb/clean_tombstones')
    if a=='pause': c.pause(ld); time.sleep(2); c.resume(ld)
    if a=='kill': c.kill(ld); c.start(ld); until(lambda:c.ready(ld),30)
    for id in c.ids:
        if not c.alive(id): print('DIED',id,c.p[id].returncode,c.log(id)[-200:]); verdict(True, f'{id} died after {secs-end+time.time():.0f} s {dict(st)}')
stop=True; [t.join() for t in ths]; c.up(); print(dict(st))
def final():
    for r in sent: assert until(lambda: check(r) is not None,40), r
    m=c.export('m_v')[1]; o=c.export('o_v')[1]
    for (w,k),s in small.items():
        for j in range(6):
            v=m.get(f'__name__=m_v,id={k//3},job=s{j},w={w}',{}).get(T+k)
            if s==204 and (v!=k or o[f'__name__=o_v,job=s{j},w={w}'].get(T+k//5,0)<k) or s==503 and v: bad.append((w,k,s,v))
final(); print(bad[:3]); c.kill('s1','s2'); c.up(); final(); errors(c); print(dict(st),len(sent),len(small))
verdict(bool(bad),str(bad[:3]))
