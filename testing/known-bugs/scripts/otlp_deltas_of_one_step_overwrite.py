"""An acknowledged point is kept (P1), and OTLP's deltas add up (C11).

Two workers without service.instance.id report the same interval. The second looks like a correction of the first, and replaces it.
This is what remains of otlp_deltas_overwrite. --control gives each worker an instance id.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
end = ms() // 10_000 * 10_000
for worker in 1, 2:
    attributes = {'service.name': 'shop', **({'service.instance.id': f'w{worker}'} if CONTROL else {})}
    point = dict(startTimeUnixNano=f'{end - 10_000}000000', timeUnixNano=f'{end}000000', asInt=str(worker))
    body = dict(resourceMetrics=[dict(resource=dict(attributes=[dict(key=k, value=dict(stringValue=v)) for k, v in attributes.items()]),
                scopeMetrics=[dict(metrics=[dict(name='requests', sum=dict(aggregationTemporality=1, isMonotonic=True, dataPoints=[point]))])])])
    assert until(lambda: c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})[0] == 200, 30)
total = sum(value for points in c.export('requests_delta')[1].values() for value in points.values())
verdict(total != 3, f'deltas of 1 and 2 add up to {total}')
