"""OTLP drops a metric name's letters outside ASCII, so two metrics become one series. --control: English names."""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.run('otlp', '--names', 'prometheus', '--url', c.url())[0] == 0
nanos = str(ms() * 10**6)
names = ('sensor.heat', 'sensor.damp') if CONTROL else ('sensor.температура', 'sensor.влажность')
statuses = []
for name, value in zip(names, (21, 55)):
    metric = dict(name=name, gauge=dict(dataPoints=[dict(timeUnixNano=nanos, asDouble=value)]))
    body = json.dumps(dict(resourceMetrics=[dict(scopeMetrics=[dict(metrics=[metric])])]))
    statuses.append(c.post('/v1/metrics', body, headers={'Content-Type': 'application/json'})[0])
stored = c.export('{__name__=~"sensor.*"}')[1]
verdict(sorted(v for points in stored.values() for v in points.values()) != [21, 55], f'21 and 55 got {statuses}; stored: {stored}')
