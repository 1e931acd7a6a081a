"""docs/runbook.md (Lost quorum): once the upgrade is finalized, a region of which every replica lacks an entry loses that entry, and the
rows of series that it was the first to name.

A region goes on writing entries of version 2 after `upgrade --finalize`, until its next flush, which may be 30 minutes away. One entry
written after the finalize is damaged, and all later ones go with it. --control flushes after the finalize.
"""
import glob, os, shutil, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(l='--topic-budget 8MiB'), bin=os.environ['SKERRY_LAST_BIN'])
c.down()
c.bin = BIN
c.up()
now = ms()
write = lambda value, text='sound': until(lambda: c.write(f'm v={value},t="{text}" {now + value}')[0] == 204)
assert write(0)
assert until(lambda: c.run('upgrade', '--finalize', '--url', c.url())[0] == 0)
time.sleep(12)  # every node has heard of it
if CONTROL:
    assert c.post('/admin/flush')[0] == 200
assert write(1) and write(2, 'DAMAGE-HERE') and write(3) and write(4)
for part in range(30):
    assert c.write(f'filler v="{os.urandom(40_000).hex()}" {now + part}')[0] == 204
time.sleep(2)
c.down()
for path in glob.glob(c.dir + '/l?/data/*'):
    if b'DAMAGE-HERE' in (content := open(path, 'rb').read()):
        open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
assert c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')[0] == 0
shutil.rmtree(c.dir + '/s1')
for id in c.ids:
    c.start(id)
values = list(until(lambda: (found := c.export('m_v'))[0] == 200 and found, 90)[1]['__name__=m_v'].values())
verdict(not {0, 1, 3, 4} <= set(values), f'of 0 to 4, only the entry of 2 was damaged; the export has {values}')
