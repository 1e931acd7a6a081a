"""info() gives a resource that has nothing but a service's name the labels of another resource of that service.

Promised (docs/writing.md, OTLP): info adds a series' own descriptions. The control's first resource has a host too.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1))
now = ms() - 5000
for value, own in (10, dict(host='h1') if CONTROL else {}), (1, dict(host='h2', tariff='night')):
    metric = dict(name='kw', gauge=dict(dataPoints=[dict(timeUnixNano=str(now * 10**6), asDouble=value)]))
    resource = dict(attributes=[dict(key=key, value=dict(stringValue=text)) for key, text in {'service.name': 'meters', **own}.items()])
    body = json.dumps(dict(resourceMetrics=[dict(resource=resource, scopeMetrics=[dict(metrics=[metric])])]))
    assert until(lambda: c.post('/v1/metrics', body, headers={'Content-Type': 'application/json'}) == (200, '{}'), 30)
total = c.query('sum(info(kw, {tariff="night"}))')[1]['data']['result'][0]['value'][1]
verdict(total != '1', f'the one host with the night tariff has 1 kW, and the sum is {total}')
