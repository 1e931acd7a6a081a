"""An OTLP request of which all points are left out gets 400 (docs/writing.md: OTLP).

The gateway counts its own `target_info` sample among the request's points. So when a token's limit on new series leaves out
every point that a service sent, and its `target_info` is known, the answer is 200. An exporter that reads only the status,
as Micrometer's does, takes that for success. The control's resource has no attribute but the service's name, and so no `target_info`.
"""
import json, time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
resource = {'service.name': 'billing', **({} if CONTROL else {'host.name': 'h1'})}


def send(names):
    metrics = [{'name': name, 'gauge': {'dataPoints': [{'timeUnixNano': str(ms() * 10**6), 'asDouble': 1}]}} for name in names]
    attributes = [{'key': key, 'value': {'stringValue': value}} for key, value in resource.items()]
    body = {'resourceMetrics': [{'resource': {'attributes': attributes}, 'scopeMetrics': [{'metrics': metrics}]}]}
    return c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})


assert send(['known']) == (200, '{}')
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=2')[0] // 100 == 2
time.sleep(1)
status, text = send([f'fresh_{index}' for index in range(5)])
assert status in (200, 400) and c.export('{__name__=~"fresh.*"}')[1] == {}, (status, text)
verdict(status == 200, f'none of the 5 points was stored, and the answer was {status} {text[:60]}')
