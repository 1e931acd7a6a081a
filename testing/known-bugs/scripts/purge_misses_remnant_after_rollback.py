"""D11, docs/removing.md (The purge): once a delete is purged, no node's disk holds its points. U2: any node can roll back until
`upgrade --finalize`.

A log node of a 0.5.0 cluster has one bad byte in its journal. It is upgraded while a peer is down, does not get ready, and is rolled back.
It then mends itself from its peers. A later delete is purged, and its points are still in that node's `remnant-0`.

--control: the node's start in between is of 0.5.0 too.
"""
import os, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict
import glob

LAST = os.environ['SKERRY_LAST_BIN']
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=LAST)
assert c.write(f'text v="DAMAGE-HERE" {ms()}')[0] == 204
time.sleep(.5)
assert c.write(f'm,meter=a v="ERASE-THIS" {ms()}')[0] == 204
time.sleep(2)
c.kill('l1', 'l3')
[path] = [path for path in glob.glob(c.dir + '/l3/data/journal-*') if b'DAMAGE-HERE' in open(path, 'rb').read()]
content = open(path, 'rb').read()
open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
c.bin_of['l3'] = LAST if CONTROL else BIN
c.start('l3')
assert until(lambda: 'no answer from l1' in c.log('l3').partition('is damaged')[2])
c.terminate('l3')
c.bin_of['l3'] = LAST
c.up()
assert c.delete('{meter="a"}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
left = [os.path.relpath(path, c.dir) for path in glob.glob(c.dir + '/l?/data/*') if b'ERASE-THIS' in open(path, 'rb').read()]
verdict(bool(left), f'after the purge, the erased value is in {left}')
