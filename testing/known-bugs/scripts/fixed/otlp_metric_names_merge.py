"""An acknowledged point is kept (P1), and OTLP's `partialSuccess` counts what is left out (C9).

A service has the counters `jobs` and `jobs.total`, which both become jobs_total. If a collector's batches part between them,
one overwrites the other. If they come in one request with times 1 ms apart, they form one series that falls at each export,
so `increase` is many times too high. Every request gets a plain 200.
The script also holds if one of the two is refused or reported. --control names the second `jobs.all`.
"""
import json
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
t0, other = ms() - 200_000, 'jobs.all' if CONTROL else 'jobs.total'
assert until(lambda: c.write(f'warm v=1 {t0}')[0] == 204, 30)


def send(service, *points):
    metrics = [dict(name=name, sum=dict(aggregationTemporality=2, isMonotonic=True, dataPoints=[dict(timeUnixNano=str(at * 10**6), asDouble=value)]))
               for name, at, value in points]
    resource = dict(attributes=[dict(key='service.name', value=dict(stringValue=service))])
    body = dict(resourceMetrics=[dict(resource=resource, scopeMetrics=[dict(metrics=metrics)])])
    status, text = c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})
    return status == 200 and not json.loads(text).get('partialSuccess')


wrong = []
assert send('parted', ('jobs', t0, 5))
taken = send('parted', (other, t0, 1000))
stored = sorted(v for points in c.export('{job="parted",__name__=~"jobs.*"}')[1].values() for v in points.values())
if taken and stored != [5, 1000]:
    wrong.append(f'of 5 and 1000 in two requests, {stored} is stored')
taken = all([send('together', ('jobs', t0 + 10_000 * n, n), (other, t0 + 10_000 * n + 1, 1000 + n)) for n in range(11)])
names = c.get('/api/v1/label/__name__/values?' + q(match='{job="together",__name__=~"jobs.*"}'))['data']
rise = sum(float(row['value'][1]) for name in names
           for row in c.query(f'increase({{__name__="{name}",job="together"}}[100s])', time=(t0 + 100_001) / 1000)[1]['data']['result'])
if taken and not 15 < rise < 25:
    wrong.append(f'two counters rose by 10 each, and increase of {names} gives {rise:.0f}')
verdict(bool(wrong), f'with plain 200s: {wrong}')
