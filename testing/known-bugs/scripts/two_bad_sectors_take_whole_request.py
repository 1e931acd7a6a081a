"""A forced recovery from a damaged disk loses only the damaged entries.

One request writes to 8 regions. On the last log disk, two runs of zeros cover both ends of its entries, and the checksums that lie at each end.
--control has only the first run.
"""
import glob, os, shutil, time
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=8, init=['--topics', '1'])
now = ms()
keys = {c.get('/admin/locate?' + q(series=f'm_v{{k="{k}"}}'))['region']: k for k in range(100)}.values()
for step, text in enumerate(('first', 'VALUE-', 'last')):
    assert until(lambda: c.write(''.join(f'm,k={k} v="{text}{os.urandom(400).hex()}" {now + step}\n' for k in keys))[0] == 204)
time.sleep(1)
c.down()
[journal] = glob.glob(c.dir + '/l1/data/journal-*')
with open(journal, 'r+b') as file:
    content = file.read()
    last = content.rindex(b'VALUE-')
    for at in [content.index(b'VALUE-') - 100] + ([] if CONTROL else [content.index(b'SKJ', last) - 500]):
        file.seek(at)
        file.write(bytes(512))
for id in ('l2', 'l3', 's1'):
    shutil.rmtree(f'{c.dir}/{id}')
assert c.run('force-recovery', '--store', c.store, '--topic', '0', '--survivors', 'l1', '--accept-data-loss')[0] == 0
c.up()
series = until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1]
left = sum(now + 1 in points for points in series.values())
verdict(left < 6, f'the zeros touch at most 2 of 8 entries, and {left} are left')
