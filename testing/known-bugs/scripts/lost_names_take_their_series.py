"""A forced recovery from a damaged disk loses only the damaged entries.

Both entries that have a new series' labels are damaged on every disk, so no file has them. Later entries are sound, but have only its number.
--control damages only the first of the two.
"""
import glob, shutil
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms()
assert until(lambda: c.write(f'm,id=old v="old" {now}')[0] == 204)
for step in range(5):
    assert c.write(f'm,id=NEW-NAME v="{step}" {now + step}')[0] == 204
c.down()
for name in glob.glob(c.dir + '/l?/data/journal-*'):
    content = open(name, 'rb').read()
    open(name, 'r+b').write(content.replace(b'NEW-NAME', b'damaged!', 1 if CONTROL else 2))
shutil.rmtree(c.dir + '/s1')
assert c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')[0] == 0
c.up()
points = until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1].get('__name__=m_v,id=NEW-NAME', {})
verdict(len(points) < 3, f'at most 2 of 5 entries are damaged, and {len(points)} points are left')
