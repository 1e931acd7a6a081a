"""Several `extra_filters[]` mean their union, so their order cannot matter.

An HA pair scrapes two sites. A query is narrowed to all of site x, and to what replica a sent. --control narrows by ordinary labels that overlap likewise.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() // 1000 * 1000 - 600_000
lines = '\n'.join(f'meter,zone=z,site={site},replica={r} kw=1 {t0 + 15_000 * n + late}' for site in 'xy' for n in range(20) for r, late in (('a', 0), ('b', 2000)))
assert until(lambda: c.write(lines)[0] == 204, 30)


def ask(filters):
    status, answer = c.query('sum(meter_kw)', time=t0 / 1000 + 200, **{'extra_filters[]': filters})
    assert status in (200, 400, 422), answer
    return [each['value'][1] for each in answer['data']['result']] if status == 200 else status


filters = ['{site="x"}', '{zone="z"}' if CONTROL else '{replica="a"}']
one, other = ask(filters), ask(filters[::-1])
verdict(one != other, f'sum(meter_kw) gives {one} with the filters {filters}, and {other} with the same in the other order')
