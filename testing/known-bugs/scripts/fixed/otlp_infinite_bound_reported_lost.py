"""A delta histogram whose last bound is +Inf is stored whole, yet its sender and the operator are told that it was left out.

Promised (C9): partialSuccess counts the points that were left out.
The control has the same histogram without that bound.
"""
import json, time
from lib import CONTROL, Cluster, ms, req, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
bounds, counts = ([1, 2], [5, 2, 3]) if CONTROL else ([1, 2, 'Infinity'], [5, 2, 3, 0])
point = dict(timeUnixNano=f'{ms()}000000', count='10', sum=14, bucketCounts=list(map(str, counts)), explicitBounds=bounds)
metric = dict(name='latency', histogram=dict(aggregationTemporality=1, dataPoints=[point]))
resource = dict(attributes=[dict(key='service.instance.id', value=dict(stringValue='w1'))])
body = json.dumps(dict(resourceMetrics=[dict(resource=resource, scopeMetrics=[dict(metrics=[metric])])]))
status, text = until(lambda: (answer := c.post('/v1/metrics', body, headers={'Content-Type': 'application/json'}))[0] != 503 and answer)
assert status == 200, (status, text)

stored = sorted(value for points in c.export('{__name__=~"latency_delta_.+"}')[1].values() for value in points.values())
assert stored == [5, 7, 10, 10, 14], stored
rejected = int(json.loads(text).get('partialSuccess', {}).get('rejectedDataPoints', 0))
time.sleep(2)
lines = req(c.http('g1'), 'GET', '/metrics')[1].splitlines()
counted = sum(float(line.split()[-1]) for line in lines if line.startswith('skerry_gateway_left_out_total'))
verdict(rejected or counted, f'every bucket is stored; partialSuccess rejects {rejected} of 1 points, and skerry_gateway_left_out_total is {counted:g}')
