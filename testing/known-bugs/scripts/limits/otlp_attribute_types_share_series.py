"""A label is a text, so the attribute 1 and the attribute "1" name one series, and the later point of a time replaces the earlier.
Nor does a label say whether its attribute was the resource's or the point's.

What holds instead: a sender that changes the type or the place goes on in its series, and within one request the replaced point is counted.
--control gives the second resource another value.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms()
number, text = dict(intValue='1'), dict(stringValue='2' if CONTROL else '1')


def send(metric, *readings, on_point=()):
    """Returns how many of the points were counted as left out."""
    attributes = lambda value, wanted: dict(attributes=[dict(key='meter.id', value=value)] if wanted else [])
    body = dict(resourceMetrics=[dict(resource=attributes(value, reading not in on_point), scopeMetrics=[dict(metrics=[dict(name=metric, gauge=dict(
        dataPoints=[dict(timeUnixNano=str(at * 10**6), asDouble=reading, **attributes(value, reading in on_point))]))])]) for value, at, reading in readings])
    status, answer = c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})
    assert status == 200, answer
    return int(json.loads(answer).get('partialSuccess', {}).get('rejectedDataPoints', 0))


def stored(metric):
    return sorted(list(points.values()) for points in c.export(metric)[1].values())


send('changed', (number, now - 1000, 10))
send('changed', (text, now, 20))
send('changed', (text, now + 1000, 30), on_point=[30])
counted = send('together', (number, now, 10), (text, now, 20), (text, now, 30), on_point=[30])
found = stored('changed'), stored('together'), counted
verdict(found != (([[10], [20, 30]], [[10], [30]], 1) if CONTROL else ([[10, 20, 30]], [[30]], 2)),
        'a changed type and place give %s; three in one request give %s, with %d counted as left out' % found)
