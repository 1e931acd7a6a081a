"""Once a longer rule on a label is removed, the next purge of any delete brings back the leftovers of every series.

Promised: what was past its grace stays hidden; the admitted exception is for points that the removed rule had expired (docs/removing.md).
Happens: the default is raised to the rule's period, and the rule, now needless, is removed. The purge gives the lapse that rule's period as its default,
so it hides nothing. A sum over series that the rule never matched gives nothing before the purge, and 100 for 200 after it.
The control keeps the rule.
"""
import os
from urllib.parse import urlencode
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'))
def retain(**change):
    assert (done := c.post('/admin/retention?' + urlencode(dict(change, confirm='true'))))[0] == 200, done
def total():
    status, answer = c.query('sum(sum_over_time(m_v[1h]))', time=old / 1000 + 60)
    assert status == 200, answer
    return [row['value'][1] for row in answer['data']['result']]
now = ms()
old = now - 7_200_000
assert c.write(''.join(f'm,k=a v=1 {old + i}\n' for i in range(100)))[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(''.join(f'm,k=b v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]))[0] == 204 and c.post('/admin/flush')[0] == 200
first = min(os.listdir(c.store + '/regions/0'))
retain(period='7y', match='{db="billing"}')
retain(period='1h', grace='1s')
assert until(lambda: first not in os.listdir(c.store + '/regions/0'), 90)
retain(period='7y')
if not CONTROL:
    retain(remove='true', match='{db="billing"}')
before = total()
assert c.delete('unrelated')[0] == 204
assert (done := c.run('delete', '--purge', '--yes', '--url', c.url()))[0] == 0, done
verdict(total() != [], f'200 units were written in that hour; the sum is {before} before the purge, and {total()} after it')
