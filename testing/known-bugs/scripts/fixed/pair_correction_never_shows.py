"""A pair sends another value for a point that was stored without the label. Nothing that was acknowledged may be lost, and there must be a way to correct it.

Promised (docs/ha-pairs.md): the point without the label goes on showing, a matcher reads each replica's value, a write without the
label corrects the point, and a delete of it shows the pair's. --control makes no flush between the writes.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
at = ms() - 3_600_000


def write(*lines):
    assert c.write('\n'.join(f'meter{line} {at}' for line in lines))[0] == 204
    assert CONTROL or c.post('/admin/flush')[0] == 200


def read(match=''):
    return [points[at] for _, points in sorted(c.export('meter_kw' + match)[1].items())]


write(' kw=1')
write(',replica=a kw=2', ',replica=b kw=3')
got = [read(), read('{replica!=""}')]
write(' kw=4')
got += [read(), read('{replica!=""}')]
assert c.delete('meter_kw{replica=""}')[0] == 204
got += [read()]
verdict(got != [[1], [2, 3], [4], [2, 3], [2]], f'the series and its copies read {got[:2]}, after a correction {got[2:4]}, and after its delete {got[4]}')
