"""Promised: "Each region is read from one snapshot", and no read shows a partial batch.

A query with two `extra_filters[]` reads the same region once for each filter, each time from a new
snapshot. So it shows half of a batch.

The cluster has one region. Every write is one batch that sets two series to n and -n, so their sum
is 0 in every snapshot. The control selects the same two series with one filter.
"""
import json, time, urllib.parse
from lib import CONTROL, Cluster, bg, ms, req, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
at = ms() - 1000
stop = False


def write(n):
    return c.write(f'meter,account=a balance={n} {at}\nmeter,account=b balance={-n} {at}')[0]


def writer():
    n = 0
    while not stop:
        n += 1
        write(n)


assert write(0) == 204
bg(writer)
filters = ['{account=~"a|b"}'] if CONTROL else ['{account="a"}', '{account="b"}']
form = urllib.parse.urlencode({'query': 'sum(meter_balance)', 'time': at / 1000, 'extra_filters[]': filters}, doseq=True)
sums = []
end = time.monotonic() + 15
while time.monotonic() < end and len(sums) < 1000:
    status, text = req(c.http('g1'), 'GET', '/api/v1/query?' + form)
    if status == 200:
        sums.append(float(json.loads(text)['data']['result'][0]['value'][1]))
stop = True
assert len(c.regions()) == 1, 'the region was split, so a write is no longer one batch'
torn = [each for each in sums if each != 0]
verdict(bool(torn), f'{len(torn)} of {len(sums)} answers to sum(meter_balance) showed half of a batch {torn[:5]}')
