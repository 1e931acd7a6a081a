"""Everything flushed restores from the store alone (K7), and a missing manifest fails a restore (K8).

A region flushes by age several times. The cluster is lost just after a flush, and the store loses that manifest and its proof. The manual leaves this out of
the fault model. The script holds if the restore fails. --control loses the cluster 15 s later.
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
    verdict(False, f'the restore fails: {done[1][:200]}')
found = Cluster('r', n=(3, 1, 1, 1), store=DATA + '/restored').export('m_v')[1]
verdict(len(found['__name__=m_v']) < 3, f'three points were flushed; the restore exits 0 and gives {found}')
