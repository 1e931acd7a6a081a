"""All three log disks go back past a flush's commit alone, serve unseen, and are then replaced by the latest. A forced recovery lacks that flush.

The old log takes that flush's manifest for one that was never committed, and it is removed. The latest log names it, and has let its entries go.
The store takes no notes and deletes nothing during the flush, which stands for a rollback in the half second after it.
In the control the cluster stays on the old disks, as the manual says.
"""
import glob, os, subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True, opts={'s': '--deletion-delay 1s'})
manifests = lambda: {os.path.basename(path) for path in glob.glob(c.dir + '/minio/bucket/c/manifests/0/0/*')}
now = ms()
assert until(lambda: c.write(f'm v=1 {now}')[0] == 204)
time.sleep(2)
c.proxy.rule = lambda method, path: 403 if method == 'DELETE' or (method == 'PUT' and '/c/log/' in path) else None
for id in logs:
    c.pause(id)
for id in logs:
    subprocess.run(['cp', '-a', f'{c.dir}/{id}', f'{c.dir}/{id}.old'], check=True)
for id in logs:
    c.resume(id)
assert until(lambda: c.post('/admin/flush')[0] == 200)
flushed = manifests()


def swap(away, back):
    c.down()
    for id in logs:
        os.rename(f'{c.dir}/{id}', f'{c.dir}/{id}.{away}')
        os.rename(f'{c.dir}/{id}.{back}', f'{c.dir}/{id}')


swap('latest', 'old')
c.proxy.rule = lambda method, path: None
c.up()
until(lambda: not flushed & manifests())
if not CONTROL:
    swap('mistake', 'latest')
    assert (done := c.run('force-recovery', '--store', c.store, *c.s3, '--all-topics', '--accept-data-loss'))[0] == 0, done
    for id in c.ids:
        c.start(id)
found = until(lambda: (answer := c.export('m_v'))[0] == 200 and answer, 40) or c.export('m_v')
verdict(found != (200, {'__name__=m_v': {now: 1}}),
        f'the export gives {found}; the old disks have the point: {not CONTROL and c.has_unflushed(now, *(id + ".mistake" for id in logs))}')
