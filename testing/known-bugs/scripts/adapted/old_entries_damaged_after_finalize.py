"""A forced recovery from a damaged disk loses only the damaged entry.

0.7.0 logs eight regions' entries under one checksum, and they are not flushed through two upgrades. On the last log disk, a bit of one is then flipped.
--control begins on 0.8.0.
"""
import glob, shutil
from lib import BIN, Cluster, ms, pass_through, release, release_0_7, release_0_8, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=8, init=['--topics', '1'], bin=release_0_7())
now = ms()
for step, text in enumerate(('first', 'DAMAGE-HERE', 'last')):
    assert until(lambda: c.write(f'note v="{text}" {now + step}\n' + ''.join(f'm,k={k} v={step} {now + step}\n' for k in range(80)))[0] == 204)
pass_through(c, release_0_8(), release(), BIN)
region = lambda series: c.get('/admin/locate?series=' + series.replace('"', '%22').replace('{', '%7B').replace('}', '%7D'))['region']
beside = {k for k in range(80) if region(f'm_v{{k="{k}"}}') == region('note_v')}
c.down()
for name in glob.glob(c.dir + '/l1/data/*'):
    content = open(name, 'rb').read()
    open(name, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE-HERe').replace(b'skerry-log-index', b'skerry-log-indeX', 1))
for id in ('l2', 'l3', 's1'):
    shutil.rmtree(f'{c.dir}/{id}')
assert c.run('force-recovery', '--store', c.store, '--topic', '0', '--survivors', 'l1', '--accept-data-loss')[0] == 0
c.up()
series = until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1]
lost = [(k, step) for k in range(80) for step in range(3) if now + step not in series.get(f'__name__=m_v,k={k}', {}) and not (k in beside and step == 1)]
verdict(lost, f'{len(lost)} of 240 points are lost besides those of the damaged entry')
