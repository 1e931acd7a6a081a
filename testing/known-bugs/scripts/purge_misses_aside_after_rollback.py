"""docs/removing.md (The purge): once a delete is purged, no node's disk holds its points. docs/log.md (Histories): the next purge deletes
the `aside-` files. U2: any node can roll back until `upgrade --finalize`.

A log node sets an old log aside, and is then rolled back to 0.5.0. A later delete is purged, and its points are still in those files.

--control: the node stays on this release.
"""
import os, shutil, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict
import glob

LAST = os.environ['SKERRY_LAST_BIN']
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=LAST, start=False)
c.bin = BIN
c.up()
assert c.write(f'm,meter=a v="ERASE-THIS" {ms()}')[0] == 204
time.sleep(2)
c.down()
shutil.rmtree(c.dir + '/s1')
assert c.run('force-recovery', '--store', c.store, '--topic', '0', '--survivors', 'l2,l3', '--accept-data-loss')[0] == 0
c.up()
assert until(lambda: glob.glob(c.dir + '/l1/data/aside-*') and len((c.get('/admin/topics') or [{}])[0].get('in_sync', [])) == 3)
c.terminate('l1')
c.bin_of['l1'] = BIN if CONTROL else LAST
c.up()
assert c.delete('{meter="a"}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
left = [os.path.basename(path) for path in glob.glob(c.dir + '/l?/data/*') if b'ERASE-THIS' in open(path, 'rb').read()]
verdict(bool(left), f'after the purge, the erased value is in {left}')
