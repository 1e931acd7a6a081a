"""An acknowledged point is kept (P1), and OTLP deltas are stored as sent, to be added up (C11).

Four workers of one service, with no service.instance.id, each report 10 requests for the same interval, as delta sums do that
are flushed on the clock. Each gets a plain 200. They replace each other, so the documented sum_over_time gives 10, not 40.
The script also holds if the later ones are refused or reported. --control gives each worker an instance id.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
end = ms() // 10_000 * 10_000
assert until(lambda: c.write(f'warm v=1 {end}')[0] == 204, 30)


def send(worker):
    attributes = {'service.name': 'shop', **({'service.instance.id': f'w{worker}'} if CONTROL else {})}
    point = dict(startTimeUnixNano=str((end - 10_000 + worker) * 10**6), timeUnixNano=str(end * 10**6), asInt='10')
    body = dict(resourceMetrics=[dict(resource=dict(attributes=[dict(key=k, value=dict(stringValue=v)) for k, v in attributes.items()]),
                scopeMetrics=[dict(metrics=[dict(name='requests', sum=dict(aggregationTemporality=1, isMonotonic=True, dataPoints=[point]))])])])
    status, text = c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})
    return status == 200 and not json.loads(text).get('partialSuccess')


taken = 10 * sum(map(send, range(4)))
total = sum(float(row['value'][1]) for row in c.query('sum(sum_over_time(requests_delta[5m]))')[1]['data']['result'])
verdict(total < taken, f'deltas of {taken} got plain 200s, and add up to {total:.0f}')
