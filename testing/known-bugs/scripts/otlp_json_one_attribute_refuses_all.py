"""A bad point costs only itself: a write "stores the good lines", and OTLP's `partialSuccess` counts the points left out
(docs/writing.md). In protobuf that is so. In JSON one bad attribute gets the whole request a 400, and nothing is stored.

The bodies are what OpenTelemetry's JavaScript SDK sends, whose default encoding is JSON. One attribute of one point is a text
that was cut within an emoji, as by `name.slice(0, 8)`, or a whole number of 2^63 or more, which the SDK sends as `intValue`.
The SDK keeps a cumulative series for good, so from then on every export of that process is refused, and it never retries a 400.
The control's attribute is sound.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
at = str(ms() * 10**6)


def counter(name, value):
    point = dict(attributes=[dict(key='v', value=value)], timeUnixNano=at, asDouble=1)
    return dict(name=name, sum=dict(aggregationTemporality=2, isMonotonic=True, dataPoints=[point]))


wrong = {}
for job, value in dict(cut=dict(stringValue='Zähler \ud83d'), large=dict(intValue=1e21)).items():
    metrics = [counter(f'good{i}', dict(stringValue='x')) for i in range(100)] + [counter('odd', dict(stringValue='x') if CONTROL else value)]
    resource = dict(attributes=[dict(key='service.name', value=dict(stringValue=job))])
    body = json.dumps(dict(resourceMetrics=[dict(resource=resource, scopeMetrics=[dict(scope=dict(name='m'), metrics=metrics)])]))
    status, text = c.post('/v1/metrics', body, headers={'Content-Type': 'application/json'})
    stored = len(c.export(f'{{job="{job}",v="x",__name__!="odd_total"}}')[1])
    if stored != 100:
        wrong[job] = f'{status}, {stored} of 100 good points stored: {text[:130]}'
verdict(bool(wrong), f'beside one bad attribute: {wrong}' if wrong else 'every good point is stored')
