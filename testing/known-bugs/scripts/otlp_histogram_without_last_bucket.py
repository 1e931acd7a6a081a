"""OTLP's series are made as Prometheus makes them, and only deltas and exponential histograms are refused (docs/writing.md).

Micrometer, which is Spring Boot's metrics library, sends a long-task timer that has buckets with as many counts as bounds: it leaves
out the count of +Inf, which the point's `count` gives anyway. Prometheus takes that. Skerry leaves out the whole point, with its
`_count` and `_sum`, and answers 200. Micrometer does not read `partialSuccess`, so nothing shows at the sender.
The point below is what micrometer-registry-otlp 1.15.4 sent. The control adds the last count.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
at = ms()
point = dict(timeUnixNano=str(at * 10**6), count=1, sum=3031.8, explicitBounds=[1000, 10000], bucketCounts=[0, 1] + [0] * CONTROL)
metrics = [dict(name='tasks.active', unit='milliseconds', histogram=dict(aggregationTemporality=2, dataPoints=[point])),
           dict(name='threads', gauge=dict(dataPoints=[dict(timeUnixNano=str(at * 10**6), asDouble=7)]))]
status, text = c.post('/v1/metrics', json.dumps(dict(resourceMetrics=[dict(scopeMetrics=[dict(metrics=metrics)])])), headers={'Content-Type': 'application/json'})
assert status == 200, text
name = '__name__=tasks_active_milliseconds'
expected = {name + '_count': {at: 1}, name + '_sum': {at: 3031.8}, name + '_bucket,le=1000': {at: 0}, name + '_bucket,le=10000': {at: 1}, name + '_bucket,le=+Inf': {at: 1}}
stored = c.export('{__name__!="",__name__!="threads"}')[1]
verdict(stored != expected, f'{len(stored)} of the timer\'s 5 series are stored, after 200 {text}')
