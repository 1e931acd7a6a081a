"""Force-recovery "keeps all that was flushed and all that the survivors hold".

The store loses the manifest in which a region recorded a finished delete, and two log disks are lost. The survivor holds a write made
after that delete, but force-recovery has the region skip its whole log. --control leaves the manifest in the store.
"""
import os, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms()
assert c.write(f'm v=1 {now}\ngone v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
manifests = lambda: glob.glob(c.store + '/manifests/0/0/*.manifest')
earlier = {path: open(path, 'rb').read() for path in manifests()}
assert c.delete('gone_v')[0] == 204
assert c.write(f'm v=2 {now + 1}')[0] == 204
time.sleep(3)
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
c.down()
assert earlier and set(manifests()) - set(earlier)
if not CONTROL:
    for path in manifests():
        os.remove(path)
    for path, content in earlier.items():
        open(path, 'wb').write(content)
for id in 'l1', 'l2', 's1':
    shutil.rmtree(f'{c.dir}/{id}')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
print(said)
assert code == 0
c.up()
values = list(until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1]['__name__=m_v'].values())
assert c.export('gone_v') == (200, {})
verdict(values != [1, 2], f'of 1 (flushed) and 2 (written after the delete, and held by the survivor), the export has {values}')
