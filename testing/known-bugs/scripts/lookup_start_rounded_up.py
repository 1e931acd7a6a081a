"""`series` and the label endpoints judge a range coarsely, so they may include a series whose points are only near it
(docs/querying.md). They may not leave out one that has a point in it. Timestamps keep their nanoseconds.

`start` is rounded to the nearest millisecond. If that is upwards, it passes points that lie at or after the start. So
with the same start and end, an export shows an event, and series, labels, label values and status/tsdb show nothing.
The control's event is in the first half of its millisecond.
"""
import time
from lib import CONTROL, Cluster, ms, q, verdict

c = Cluster(n=(3, 1, 1, 1))
second, nanos = ms() // 1000 - 600, 123_300_000 if CONTROL else 123_700_000
assert c.post('/write', f'trip,breaker=b7 amps=900 {second * 10**9 + nanos}')[0] == 204


def date(seconds):
    return time.strftime('%Y-%m-%dT%H:%M:%S', time.gmtime(seconds)) + '.%09dZ' % nanos


span = q(match='trip_amps', start=date(second), end=date(second + 60))
missed = []
for place in ('buffer', 'file'):
    status, series = c.export('trip_amps', start=date(second), end=date(second + 60))
    assert status == 200 and len(series) == 1, series
    for path in ('series', 'labels', 'label/breaker/values', 'status/tsdb'):
        data = c.get(f'/api/v1/{path}?{span}')['data']
        if not (data['headStats']['numSeries'] if path == 'status/tsdb' else data):
            missed.append(f'{path} ({place})')
    assert c.post('/admin/flush')[0] == 200
verdict(bool(missed), f'from {date(second)} on, an export shows the series, and these leave it out: {missed}')
