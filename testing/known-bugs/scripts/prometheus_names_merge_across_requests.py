"""With Prometheus' names, the OTLP counters `jobs` and `jobs.total` of two requests share a series, and one replaces the other.

Promised: P1, an acknowledged point is kept. It also holds if the second is refused or reported. The control has exact names.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.post('/admin/otlp?names=' + ('exact' if CONTROL else 'prometheus'))[0] == 200, 30)
at = ms()


def send(name, value):
    metric = dict(name=name, sum=dict(aggregationTemporality=2, isMonotonic=True, dataPoints=[dict(timeUnixNano=str(at * 10**6), asDouble=value)]))
    body = json.dumps(dict(resourceMetrics=[dict(scopeMetrics=[dict(metrics=[metric])])]))
    return c.post('/v1/metrics', body, headers={'Content-Type': 'application/json'}) == (200, '{}')


assert until(lambda: send('jobs', 5), 30)
taken = send('jobs.total', 1000)
stored = sorted(value for points in c.export('{__name__=~"jobs.*"}')[1].values() for value in points.values())
verdict(taken and stored != [5, 1000], f'of 5 and 1000, {stored} is stored')
