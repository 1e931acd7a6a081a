"""Two OTLP resources that differ write one series, and the second's point replaces the first's. Both get a plain 200.

Promised (docs/writing.md, OTLP): "Resources and scopes that differ never share a series", and an acknowledged point is kept.
Happened: attributes that differ in spelling (meter.id and meter_id) became the same label. Those that only describe a resource must tell it apart too.
A difference of type is a limit: see otlp_attribute_types_share_series.
The script also holds if the second write is refused.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
now = str(ms() * 10**6)


def send(metric, key, value, reading):
    body = dict(resourceMetrics=[dict(resource=dict(attributes=[dict(key=key, value=value)]), scopeMetrics=[dict(metrics=[
        dict(name=metric, gauge=dict(dataPoints=[dict(timeUnixNano=now, asDouble=reading)]))])])])
    status, text = c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})
    return status == 200 and 'rejectedDataPoints' not in text


lost, other = {}, '2' if CONTROL else '1'
for metric, first, second in (('spelling', 'meter.id', ('meter_id', other)), ('pid', 'process.pid', ('process.pid', '2')),
                              ('line', 'process.command_line', ('process.command_line', '2'))):
    assert send(metric, first, dict(stringValue='1'), 10)
    taken = send(metric, second[0], dict(stringValue=second[1]), 20)
    series = c.export(metric)[1]
    if taken and sorted(v for points in series.values() for v in points.values()) != [10, 20]:
        lost[metric] = series
verdict(bool(lost), f'two resources wrote 10 and 20 with 200; merged: {lost}')
