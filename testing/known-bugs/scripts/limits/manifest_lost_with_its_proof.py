"""If the store loses a region's newest manifest and its proof, and the cluster is lost too, a restore can go back to the flush before. It gives that one whole.

A region flushes by age three times, and the cluster is lost just after the last. --control loses the cluster 15 s later, and the restore must then fail.
"""
import os, time
from lib import CONTROL, Cluster, DATA, ms, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--flush-age 1s'))
now = ms()
manifests = lambda: sorted(glob.glob(c.store + '/manifests/0/0/*.manifest'), key=os.path.getmtime)
for step in range(3):
    before = manifests()
    assert until(lambda: c.write(f'm v={step} {now + step}')[0] == 204) and until(lambda: manifests() != before, 60, .005)
time.sleep(15 if CONTROL else .05)
c.down()
for name in glob.glob(manifests()[-1] + '*'):
    os.remove(name)
done = c.run('restore', '--from', c.store, '--store', DATA + '/restored')
if done[0] != 0:
    verdict('manifest' not in done[1], f'the restore fails: {done[1][:200]}')
found = Cluster('r', n=(3, 1, 1, 1), store=DATA + '/restored').export('m_v')[1]
verdict(CONTROL or found['__name__=m_v'] != {now: 0, now + 1: 1}, f'three points were flushed; the restore exits 0 and gives {found}')
