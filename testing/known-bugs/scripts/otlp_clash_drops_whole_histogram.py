"""A histogram loses all of its buckets, at every interval, if a gauge beside it repeats its count or sum.

Promised (docs/writing.md, Names that clash): only a point "that would replace a point of another spelling is left out".
And `partialSuccess` counts the points left out, of which nothing should show.

A service sends the gauge `jobs.count` = 6 and the histogram `jobs`, whose count is 6 too. 0.5.0 stored all five series, each with its
right value. Now the sum and the buckets, which clash with nothing, are dropped. With a gauge `NAME.sum`, the histogram is counted as
rejected but its count is stored. --control names the gauges `NAME.other`.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
at = str(ms() * 10**6)
wrong = []
for name, part, value in ('jobs', 'count', 6), ('bills', 'sum', 3):
    gauge = dict(name=f'{name}.{"other" if CONTROL else part}', gauge=dict(dataPoints=[dict(timeUnixNano=at, asDouble=value)]))
    histogram = dict(name=name, histogram=dict(aggregationTemporality=2, dataPoints=[
        dict(timeUnixNano=at, count=6, sum=3, explicitBounds=[1, 2], bucketCounts=[1, 2, 3])]))
    body = dict(resourceMetrics=[dict(scopeMetrics=[dict(metrics=[gauge, histogram])])])
    status, text = c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})
    stored = sorted(c.export(f'{{__name__=~"{name}_(count|sum|bucket)"}}')[1])
    if len(stored) != 5:
        wrong.append(f'{name} got {status} {text[:45]}, and has only {stored}')
verdict(bool(wrong), '; '.join(wrong) or 'both histograms have their five series')
