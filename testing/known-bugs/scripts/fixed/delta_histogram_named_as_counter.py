"""A delta histogram's series end in _count, _sum and _bucket, so Grafana's Metrics Drilldown takes their rate, and shows no traffic.

Promised (C2, C11): Grafana reads as from Prometheus 3, and _delta keeps deltas from being taken for counters.
The script chooses its query as Drilldown does: by the name's ending, unless the metadata says gauge.
A service takes 10 requests a second. The control sends them as a cumulative histogram.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms() // 1000


def point(minute):
    count = 600 * (minute + 1 if CONTROL else 1)
    return dict(timeUnixNano=f'{now - 600 + 60 * minute}000000000', count=str(count), sum=count / 10, bucketCounts=[str(count), '0'], explicitBounds=[1])


metric = dict(name='latency', unit='s', histogram=dict(aggregationTemporality=2 if CONTROL else 1, dataPoints=[point(minute) for minute in range(11)]))
resource = dict(attributes=[dict(key='service.instance.id', value=dict(stringValue='w1'))])
body = json.dumps(dict(resourceMetrics=[dict(resource=resource, scopeMetrics=[dict(metrics=[metric])])]))
assert until(lambda: c.post('/v1/metrics', body, headers={'Content-Type': 'application/json'})[0] == 200)
[name] = [each for each in c.get('/api/v1/label/__name__/values')['data'] if '_count' in each]
kind = c.get('/api/v1/metadata?metric=' + name)['data'].get(name, [{}])[0].get('type')
selector = name + '{__ignore_usage__=""}'
as_counter = name.endswith(('_count', '_sum', '_total')) and kind != 'gauge'
expression = f'sum(rate({selector}[4m]))' if as_counter else f'avg({selector})'
answer = c.query(expression, time=now)[1]
value = float(answer['data']['result'][0]['value'][1])
notes = answer.get('warnings', []) + answer.get('infos', [])
verdict(abs(value - (10 if as_counter else 600)) > .01 and not notes, f'at 10 requests a second, {expression} gives {value:g}, with the notes {notes}')
