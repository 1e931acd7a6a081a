"""A forced recovery from a damaged disk loses only the damaged entry.

At level 4, only a leader's first entry named the table. Without it, later rows of a series that was flushed long before were lost too.
--control finalizes first.
"""
import glob, shutil
from lib import Cluster, ms, release, until, upgrade, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, opts=dict(c='--balance off'), bin=release(), start=False)
upgrade(c)
now = ms()
read = lambda: until(lambda: (found := c.export('m_v{id="0"}'))[0] == 200 and found)[1]['__name__=m_v,id=0']
assert until(lambda: c.write(''.join(f'm,id={id} v="old" {now - 1}\n' for id in range(2000)))[0] == 204)
assert c.post('/admin/flush')[0] == 200
c.kill(c.regions()[0]['leader'])
read()
for step in range(5):
    assert c.write(f'm,id=0 v="VALUE-{step}" {now + step}')[0] == 204
c.down()
for name in glob.glob(c.dir + '/l?/data/journal-*'):
    content = open(name, 'rb').read()
    open(name, 'r+b').write(content.replace(b'VALUE-0', b'damaged'))
for id in 's1', 's2':
    shutil.rmtree(f'{c.dir}/{id}')
assert c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')[0] == 0
c.up()
verdict(len(read()) < 5, f'one of 6 points is damaged, and {len(read())} are left')
