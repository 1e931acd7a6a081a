"""An acknowledged point is kept (P1), and OTLP's deltas add up (C11).

Two workers without service.instance.id report the same interval. The second looks like a correction of the first, and replaces it.
The script holds if both are refused, with the remedy, and nothing is stored. --control gives each worker an instance id, and both must be stored.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
end = ms() // 10_000 * 10_000
taken = 0
for worker in 1, 2:
    attributes = {'service.name': 'shop', **({'service.instance.id': f'w{worker}'} if CONTROL else {})}
    point = dict(startTimeUnixNano=f'{end - 10_000}000000', timeUnixNano=f'{end}000000', asInt=str(worker))
    body = dict(resourceMetrics=[dict(resource=dict(attributes=[dict(key=k, value=dict(stringValue=v)) for k, v in attributes.items()]),
                scopeMetrics=[dict(metrics=[dict(name='requests', sum=dict(aggregationTemporality=1, isMonotonic=True, dataPoints=[point]))])])])
    status, text = until(lambda: (answer := c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'}))[0] < 500 and answer, 30)
    assert status == 200 or (status == 400 and 'service.instance.id' in text and not CONTROL), (status, text)
    taken += worker * (status == 200)
total = sum(value for points in c.export('requests_delta')[1].values() for value in points.values())
verdict(total != taken, f'deltas of {taken} in all got 200, and add up to {total}')
