"""A forced recovery from a damaged disk loses only the damaged entry.

The damaged entry was the first to name 10,000 series. Later entries are sound, but have only their numbers. --control damages the second entry.
"""
import glob, shutil
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms()
assert until(lambda: c.write(f'm,id=old v="old" {now}')[0] == 204)
for step in range(5):
    others = ''.join(f'other,id={id} v=1 {now + step}\n' for id in range(10_000))
    assert c.write(f'{others}m,id=new v="VALUE-{step}" {now + step}')[0] == 204
c.down()
for name in glob.glob(c.dir + '/l?/data/journal-*'):
    content = open(name, 'rb').read()
    open(name, 'r+b').write(content.replace(b'VALUE-1' if CONTROL else b'VALUE-0', b'damaged'))
shutil.rmtree(c.dir + '/s1')
assert c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')[0] == 0
c.up()
points = until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1].get('__name__=m_v,id=new', {})
verdict(len(points) < 4, f'one of 5 entries is damaged, and {len(points)} points are left')
