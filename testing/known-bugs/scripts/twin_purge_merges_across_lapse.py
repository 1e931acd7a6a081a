"""A purge of an HA pair's samples merges a file from before a lapse with one from after it, so the leftovers of other series show again.

Promised: what was past its grace stays hidden (docs/removing.md), and files with different numbers are not merged (docs/files.md).
Happens: one delete covers the region's only file. After the next flush, another has a twin just outside each end, one in each file.
`TwinPurge.nextInputs` rewrites both files together, under the higher number. A sum gives 100 for 200.
The control leaves out the first delete.
"""
import os
from urllib.parse import urlencode
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'), init=['--replica-label', 'replica'])
def retain(**change):
    assert (done := c.post('/admin/retention?' + urlencode(dict(change, confirm='true'))))[0] == 200, done
def store(lines):
    assert c.write(lines)[0] == 204 and c.post('/admin/flush')[0] == 200
def pair(scrapes):
    return ''.join(f'p,replica={r} v={i} {start + 15_000 * i + skew}\n' for i in scrapes for r, skew in (('a', 0), ('b', 2_000 if i >= 10 else -2_000)))
def total():
    status, answer = c.query('sum(sum_over_time(m_v[1h]))', time=old / 1000 + 60)
    assert status == 200, answer
    return [row['value'][1] for row in answer['data']['result']]
now = ms() // 1000 * 1000
old, start = now - 7_200_000, now - 600_000
store(''.join(f'm,k=a v=1 {old + i}\n' for i in range(100)))
store(''.join(f'm,k=b v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]) + pair(range(10)) + f'other v=1 {now}')
retain(period='1h', grace='1s')
assert until(lambda: len(os.listdir(c.store + '/regions/0')) < 2, 90)
retain(period='30d', grace='1d')
if not CONTROL:
    assert c.delete('other_v')[0] == 204
store(pair(range(10, 20)))
assert c.delete('p_v', start // 1000 + 75, start // 1000 + 225)[0] == 204
before = total()
assert (done := c.run('delete', '--purge', '--yes', '--url', c.url()))[0] == 0, done
verdict(total() != [], f'200 units were written in that hour; the sum is {before} before the purge, and {total()} after it')
