"""A replica that came late to a correction writes that time again. Its value must be stored, and the correction must stand.

Promised (docs/ha-pairs.md): a point without the label outranks a replica's, and a write to one copy changes no other.
In --control, b is not late.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
at = ms() - 3_600_000
a, b, correction, again = ',replica=a kw=1', ',replica=b kw=1', ' kw=2', ',replica=b kw=3'
for line in (a, b, correction, again) if CONTROL else (a, correction, b, again):
    assert c.write(f'meter{line} {at}')[0] == 204 and c.post('/admin/flush')[0] == 200
got = [[points[at] for points in c.export('meter_kw' + match)[1].values()] for match in ('', '{replica="a"}', '{replica="b"}')]
verdict(got != [[2], [1], [3]], f'b sent the time again with 3: the pair reads {got[0]}, a {got[1]}, and b {got[2]}')
