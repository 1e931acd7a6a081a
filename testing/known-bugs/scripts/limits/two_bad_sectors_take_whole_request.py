"""If both copies of a request's checksums are damaged on the last log disk, a forced recovery loses its entries. It serves no byte that it cannot check, and keeps the requests before and after.

One request writes to 8 regions. Two runs of zeros cover both ends of its entries. --control has only the first run, and at most 2 of the 8 are lost.
"""
import glob, os, shutil, time
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=8, init=['--topics', '1'])
now = ms()
keys = {c.get('/admin/locate?' + q(series=f'm_v{{k="{k}"}}'))['region']: k for k in range(100)}.values()
sent = {k: {now + step: text + os.urandom(400).hex() for step, text in enumerate(('first', 'VALUE-', 'last'))} for k in keys}
for step in range(3):
    assert until(lambda: c.write(''.join(f'm,k={k} v="{sent[k][now + step]}" {now + step}\n' for k in keys))[0] == 204)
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
stored = {k: series.get(f'__name__=m_v,k={k}', {}) for k in keys}
right = len(series) == 8 and all(stored[k].items() <= sent[k].items() and stored[k].keys() >= {now, now + 2} for k in keys)
verdict(not right or (CONTROL and left < 6), f'{left} of 8 entries are left; the other requests are whole, and no value is wrong: {right}')
