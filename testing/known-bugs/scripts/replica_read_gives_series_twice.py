"""A pair wrote before `skerry replica-label` was set, so its old points have the label as an ordinary one. A read by replica then gives two series with the very same labels.

Promised: each series is one line of an export; a PromQL answer has a label set once, and an instant selector takes the latest point.
Happens: sum(m_v{replica="a"}) adds a stale value to the current one. In the control the label is set first.
"""
from lib import *

c = Cluster(n=(3, 1, 1, 1), regions=2)
t = ms() - 600_000
label = lambda: c.post('/admin/replica-label?name=replica')[0]
assert not CONTROL or label() == 200
assert c.write(f'm,replica=a v=10 {t}')[0] == 204
assert label() == 200
assert c.write(f'm,replica=a v=11 {t + 15_000}')[0] == 204
rows = c.query('m_v{replica="a"}', time=t / 1000 + 20)[1]['data']['result']
total = c.query('sum(m_v{replica="a"})', time=t / 1000 + 20)[1]['data']['result']
verdict([r['value'][1] for r in rows] != ['11'], f'the selector gives {rows}, and its sum {total}')
