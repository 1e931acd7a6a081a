"""If both entries with a new series' labels are damaged on every disk, a forced recovery loses that series' unflushed rows. It files none of them under another series, and keeps the others.

--control damages only the first of the two, and at most the damaged entries are lost.
"""
import glob, shutil
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms()
assert until(lambda: c.write(f'm,id=old v="old" {now}')[0] == 204)
for step in range(5):
    assert c.write(f'm,id=NEW-NAME v="{step}" {now + step}')[0] == 204
assert c.write(f'm,id=old v="later" {now + 9}')[0] == 204
c.down()
for name in glob.glob(c.dir + '/l?/data/journal-*'):
    content = open(name, 'rb').read()
    open(name, 'r+b').write(content.replace(b'NEW-NAME', b'damaged!', 1 if CONTROL else 2))
shutil.rmtree(c.dir + '/s1')
assert c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')[0] == 0
c.up()
series = until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1]
points = series.pop('__name__=m_v,id=NEW-NAME', {})
right = all(value == str(at - now) for at, value in points.items()) and series == {'__name__=m_v,id=old': {now: 'old', now + 9: 'later'}}
verdict(not right or (CONTROL and len(points) < 3), f'{len(points)} of 5 points are left, and the other series are {series}')
