"""One old log disk and one late log node in a topic stop every other topic.

Promised (L1, P8): one old disk is tolerated, and no one machine stops the others.
One follower of topic 1 dies a moment before the whole cluster, the other returns on an old disk, and the leader is late. Nothing was rolled back.
In the control no disk is old.
"""
import os, shutil, subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(6, 1, 1, 1), regions=1, opts=dict(c='--balance off'))
write = lambda: c.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(50)))[0] == 204
assert until(write)
time.sleep(2)
assert c.post('/admin/regions/0/split')[0] == 200 and write()
assert until(lambda: len(c.get('/admin/topics')[1]['in_sync']) == 3)
time.sleep(2)
topic = c.get('/admin/topics')[1]
old, early = [id for id in topic['replicas'] if id != topic['leader']]
c.pause(old)
subprocess.run(['cp', '-a', '--sparse=always', f'{c.dir}/{old}/data', c.dir + '/old'], check=True)
c.resume(old)
time.sleep(1)
c.kill(early)
assert write() and c.post('/admin/flush')[0] == 200
c.down()
if not CONTROL:
    shutil.rmtree(f'{c.dir}/{old}/data')
    os.rename(c.dir + '/old', f'{c.dir}/{old}/data')
for id in c.ids:
    if id != topic['leader']:
        c.start(id)
serves = until(lambda: all(map(c.ready, ('l1', 'l2', 'l3', 'c1'))), 35)
errors = [line[25:] for id in ('l1', 'l2', 'l3') for line in c.log(id).splitlines() if 'ERROR' in line]
verdict(not serves, f'topic 0 and the controller are ready: {bool(serves)}; {errors[-1:]}')
