"""A topic whose own disks are sound survives any crashes (L1), and no region or machine stops the others (P8).

Six log nodes, two topics that share none. All log nodes restart, and only topic 1's come back on older disks, which were the only ones left.
Topic 0, on its latest disks, serves nothing, so there is no controller either. --control has topic 1's disks lost altogether, which is worse.
"""
import os, shutil, subprocess, time
from lib import CONTROL, Cluster, ms, q, until, verdict

logs = [f'l{number}' for number in range(1, 7)]
c = Cluster(n=(6, 1, 1, 1), regions=2, init=['--topics', '2', '--partition-by', 'site'])
apart = lambda topics: sorted(id for topic in topics for id in topic['in_sync']) == logs
assert until(lambda: apart(c.get('/admin/topics')), 90)
time.sleep(3)
own, other = (topic['in_sync'] for topic in c.get('/admin/topics'))
topic_of = {r['id']: r['topic'] for r in c.regions()}
site = {topic_of[c.get('/admin/locate?' + q(series=f'm_v{{site="{k}"}}'))['region']]: k for k in range(20)}
now = ms()
c.kill(*other)
for id in other:
    subprocess.run(['cp', '-a', f'{c.dir}/{id}', f'{c.dir}/{id}.old'], check=True)
c.up()
assert until(lambda: c.write(f'm,site={site[0]} v=1 {now}\nm,site={site[1]} v=1 {now}')[0] == 204)
assert c.post('/admin/flush')[0] == 200
c.kill(*logs)
for id in other:
    shutil.rmtree(f'{c.dir}/{id}')
    if not CONTROL:
        os.rename(f'{c.dir}/{id}.old', f'{c.dir}/{id}')
for id in logs:
    c.start(id)
taken = until(lambda: c.write(f'm,site={site[0]} v=2 {now + 1}', timeout=5)[0] == 204, 20)
said = [line for id in own for line in c.log(id).splitlines() if 'topic 0 serves nothing' in line][-1:]
verdict(not taken, f'topic 0 has its latest disks, and takes a write within 20 s: {bool(taken)}; {said}')
