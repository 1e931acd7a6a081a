"""A process with its own service.instance.id sends two deltas for one step. The second replaces the first, and it is told nothing.

Promised: P1, an acknowledged point is kept. These are Micrometer's requests when it closes, but without the telemetry.sdk.name by which it is known.
The control dates the last one at the next step.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
STEP = 60 * 10**9
boundary = (ms() // 60000 - 2) * STEP


def send(end, amount):
    point = {'startTimeUnixNano': str(end - STEP), 'timeUnixNano': str(end), 'asDouble': amount}
    attributes = [{'key': key, 'value': {'stringValue': value}} for key, value in (('service.name', 'shop'), ('service.instance.id', 'only-one'))]
    metric = {'name': 'orders', 'sum': {'aggregationTemporality': 1, 'isMonotonic': True, 'dataPoints': [point]}}
    body = {'resourceMetrics': [{'resource': {'attributes': attributes}, 'scopeMetrics': [{'metrics': [metric]}]}]}
    return c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})


sent = [(boundary - STEP, 600), (boundary, 600), (boundary + STEP if CONTROL else boundary, 7)]
answers = [send(*each) for each in sent]
assert answers[:2] == [(200, '{}')] * 2, answers
acknowledged = sum(amount for (_, amount), answer in zip(sent, answers) if answer == (200, '{}'))
status, found = c.query('sum(sum_over_time(orders_delta[10m]))')
total = float(found['data']['result'][0]['value'][1])
verdict(total < acknowledged, f'deltas of 600, 600 and 7 got {answers}, so {acknowledged} were acknowledged in full; their sum is {total:g}')
