"""A 200 without partialSuccess means that every point is stored, and differing attributes are different series.

OTLP JSON with two meters whose 64-bit unsigned ids, sent as intValue, are past 2^63 and differ by one. Both are rounded to the same float,
so they share a series and one point overwrites the other. Storing both, or refusing them, would do.

--control: the ids are below 2^63.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
first = 0x70B3D57ED0001001 if CONTROL else 0xA84041000181C001
points = [dict(timeUnixNano=ms() // 1000 * 10**9, asInt=10 + i, attributes=[dict(key='eui', value=dict(intValue=first + i))]) for i in range(2)]
body = dict(resourceMetrics=[dict(scopeMetrics=[dict(metrics=[dict(name='kw', gauge=dict(dataPoints=points))])])])
status, answer = c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})
stored = c.export('kw')[1]
verdict(status == 200 and 'partialSuccess' not in answer and len(stored) != 2, f'the ids {first} and {first + 1} got {status} {answer[:60]}; stored: {stored}')
