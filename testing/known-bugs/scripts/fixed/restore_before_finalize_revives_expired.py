"""Points past their grace never return under a longer period (D15).

Points expire, the period is lengthened, and 110 deletes follow. At level 4 the settings then forgot the expiry. The store loses the region's
newest manifest, and the operator restores with --accept-data-loss.
--control finalizes first.
"""
import os, time
from lib import Cluster, DATA, ms, release, until, upgrade, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=8, init=['--partition-by', 'site'], bin=release(), start=False)
upgrade(c)
now = ms()
old = now - 7_200_000
assert until(lambda: c.write(''.join(f'm,site=a v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]))[0] == 204)
assert c.post('/admin/flush')[0] == 200
[region] = [name for name in os.listdir(c.store + '/regions') if os.listdir(f'{c.store}/regions/{name}')]
assert c.run('retention', '1h', '--grace', '1s', '--yes', '--url', c.url())[0] == 0
time.sleep(15)
assert c.run('retention', 'forever', '--url', c.url())[0] == 0
expired = lambda cluster: sum(t < now - 3_600_000 for t in cluster.export('m_v')[1]['__name__=m_v,site=a'])
assert expired(c) == 0
manifests = lambda: sorted(glob.glob(f'{c.store}/manifests/*/{region}/*.manifest'), key=os.path.getmtime)
before = manifests()
for n in range(110):
    assert c.delete('{site="b",id="%d"}' % n)[0] == 204
assert manifests() == before
time.sleep(12)
c.down()
os.remove(before[-1])
done = c.run('restore', '--from', c.store, '--store', DATA + '/restored', '--accept-data-loss')
if done[0] != 0:
    verdict(False, f'the restore fails: {done[1][:200]}')
back = expired(Cluster('r', n=(3, 1, 1, 1), store=DATA + '/restored'))
verdict(back > 0, f'{back} of 100 points that were past their grace show after the restore, which exits 0')
