"""A forced recovery from a damaged disk loses only the damaged entries.

The last log disk is damaged in two places: in a write, and in the claim of a later move. The sound writes between them are dropped, since the claim
could have been in the first place. --control leaves the claim sound.
"""
import glob, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, opts=dict(c='--balance off'))
now = ms()
for step in range(6):
    assert until(lambda: c.write(f'm v="VALUE-{step}" {now + step}')[0] == 204)
c.kill(c.regions()[0]['leader'])
assert until(lambda: c.write(f'm v="VALUE-6" {now + 6}')[0] == 204)
time.sleep(1)
c.down()
[journal] = glob.glob(c.dir + '/l1/data/journal-*')
before, last, after = open(journal, 'rb').read().partition(b'VALUE-5')
open(journal, 'r+b').write(before.replace(b'VALUE-1', b'damaged') + last + (after if CONTROL else after.replace(b'127.0.0.1', b'127.0.0.0')))
for id in ('l2', 'l3', 's1', 's2'):
    shutil.rmtree(f'{c.dir}/{id}')
assert c.run('force-recovery', '--store', c.store, '--topic', '0', '--survivors', 'l1', '--accept-data-loss')[0] == 0
c.up()
points = until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1]['__name__=m_v']
verdict(len(points) < 6, f'one of 7 writes is damaged, and these are left: {list(points.values())}')
