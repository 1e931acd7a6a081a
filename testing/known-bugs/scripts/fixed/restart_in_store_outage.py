"""P6, P8: a storage node and a gateway that crash while the object store is away come back on their own directories.

A copy of a directory must not. Once the store is back, both nodes use it without another restart. In the control the store only refuses writes.
"""
import shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), s3=True)
start = ms()
write = lambda n: c.write(''.join(f'm,k={k} v={n} {start + n}\n' for k in range(50)))[0]
points = lambda: (found := c.export('m_v'))[0] == 200 and sum(map(len, found[1].values()))
assert write(0) == 204 and c.post('/admin/flush')[0] == 200 and write(1) == 204
time.sleep(3)  # Nothing shows when a directory has noted its peers.
c.proxy.rule = lambda method, path: None if CONTROL and method in ('GET', 'HEAD') else 500

c.kill('s1', 'g1')
shutil.move(f'{c.dir}/s1', f'{c.dir}/original')
shutil.copytree(f'{c.dir}/original', f'{c.dir}/s1')
c.start('s1')
copy_refused = until(lambda: not c.alive('s1'), 60)
c.kill('s1')
shutil.rmtree(f'{c.dir}/s1')
shutil.move(f'{c.dir}/original', f'{c.dir}/s1')

c.start('s1')
c.start('g1')
served = until(lambda: c.ready('s1') and c.ready('g1'), 60) and write(2) == 204 and until(lambda: points() == 150, 30)
c.proxy.rule = lambda method, path: None
stored = until(lambda: all('has this start on record' in c.log(id) for id in ('s1', 'g1')), 60) and c.post('/admin/flush')[0] == 200
verdict(not (copy_refused and served and stored and c.alive('s1') and points() == 150),
        f'the copy is refused: {copy_refused}; served in the outage: {served}; stored afterwards: {stored}; {points()} of 150 points')
