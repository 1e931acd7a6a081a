"""Past its limit on new series, a token's known series are still stored, and a series is new only if it has had no point for
two days (docs/limits.md).

An operator lifts the limit for a roll-out, the token begins 500 series, and the operator sets the limit again. From then on every
point of those 500 series gets 400 as "new", although each has a point from seconds before, by this very token. Agents drop what
gets 400, and it lasts until the leaders read their regions again, 30 to 60 minutes later.
The control sets the limit for the first time after the roll-out.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 2, 1, 1))


def limit(value):
    assert c.post(f'/admin/limits?name=anonymous&new_series_per_hour={value}')[0] == 200


def report(meters):
    return c.write('\n'.join(f'meter,id={i} kwh=1 {ms()}' for i in range(meters)))


if not CONTROL:
    limit(100)
assert report(50)[0] == 204
limit('none')
assert report(550)[0] == 204
assert len(c.export('meter_kwh')[1]) == 550
limit(100)
answers = []
for _ in range(5):
    time.sleep(2)
    answers.append(report(550))
verdict(any(status == 400 for status, _ in answers), f'five writes to 550 stored series got {[a[0] for a in answers]} {answers[-1][1][:150]}')
