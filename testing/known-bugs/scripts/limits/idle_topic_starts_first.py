"""An idle topic serves from old disks only if no note of its progress has passed them. If they are then swapped back, it notices, and the write that they took can be exported.

There are six log nodes. The idle topic's three start on old directories, while the busy one's stay down. In the control the old directories are never used.
"""
import os, subprocess, time
from lib import CONTROL, Cluster, ms, q, until, verdict

logs = [f'l{number}' for number in range(1, 7)]
c = Cluster(n=(6, 1, 1, 1), regions=2, init=['--topics', '2', '--partition-by', 'site'])
apart = lambda topics: len({id for topic in topics for id in topic['in_sync']}) == 6
assert until(lambda: apart(c.get('/admin/topics')), 90), c.get('/admin/topics')
time.sleep(3)
topic_of = {r['id']: r['topic'] for r in c.regions()}
site = {topic_of[c.get('/admin/locate?' + q(series=f'm_v{{site="{k}"}}'))['region']]: k for k in range(20)}
now = ms()


def restart(away=None, back=None, down=()):
    c.kill(*logs)
    for id in logs:
        if away and not CONTROL:
            subprocess.run(['mv' if back else 'cp', *([] if back else ['-a']), f'{c.dir}/{id}', f'{c.dir}/{id}.{away}'], check=True)
        if back and not CONTROL:
            os.rename(f'{c.dir}/{id}.{back}', f'{c.dir}/{id}')
        if id not in down:
            c.start(id)


assert c.write(f'm,site={site[0]} v=1 {now}\nm,site={site[1]} v=1 {now}')[0] == 204
assert c.post('/admin/flush')[0] == 200
restart('old')
c.up()
assert c.write(f'm,site={site[0]} v=2 {now + 1}')[0] == 204
assert c.post('/admin/flush')[0] == 200
restart('latest', 'old', c.get('/admin/topics')[0]['in_sync'])
taken = until(lambda: c.write(f'm,site={site[1]} v=3 {now + 2}')[0] == 204, 25)
restart('mistake', 'latest')
read = lambda: c.export(f'm_v{{site="{site[1]}"}}')
answer = until(lambda: ((found := read())[0] == 200 or 'skerry unflushed' in found[1]) and found)
whole = answer[0] == 200 and (not taken or any(now + 2 in points for points in answer[1].values()))
exported = not whole and 'skerry unflushed' in answer[1] and c.has_unflushed(now + 2, *(id + '.mistake' for id in logs))
verdict(not whole and (CONTROL or not exported),
        f'a write on the old directories was acknowledged: {bool(taken)}; on the latest the export gives {str(answer)[:400]}')
