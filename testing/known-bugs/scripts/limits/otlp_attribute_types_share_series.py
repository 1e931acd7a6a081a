"""A label is a text, so the attribute 1 and the attribute "1" name one series, and the later point of a time replaces the earlier.

What holds instead: a sender that changes the type goes on in its series, and within one request the replaced point is counted.
--control gives the second resource another value.
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms()
number, text = dict(intValue='1'), dict(stringValue='2' if CONTROL else '1')


def send(metric, *readings):
    """Returns how many of the points were counted as left out."""
    body = dict(resourceMetrics=[dict(resource=dict(attributes=[dict(key='meter.id', value=value)]), scopeMetrics=[dict(metrics=[
        dict(name=metric, gauge=dict(dataPoints=[dict(timeUnixNano=str(at * 10**6), asDouble=reading)]))])]) for value, at, reading in readings])
    status, answer = c.post('/v1/metrics', json.dumps(body), headers={'Content-Type': 'application/json'})
    assert status == 200, answer
    return int(json.loads(answer).get('partialSuccess', {}).get('rejectedDataPoints', 0))


def stored(metric):
    return sorted(list(points.values()) for points in c.export(metric)[1].values())


send('changed', (number, now - 1000, 10))
send('changed', (text, now, 20))
counted = send('together', (number, now, 10), (text, now, 20))
found = stored('changed'), stored('together'), counted
verdict(found != (([[10], [20]], [[10], [20]], 0) if CONTROL else ([[10, 20]], [[20]], 1)),
        'a changed type gives %s; two in one request give %s, with %d counted as left out' % found)
