"""A delete of eight hours of a rolled-up day succeeds, is purged, and takes nothing.

Promised (docs/removing.md, docs/rollups.md): after a delete no read shows its points, and one that cuts a bucket is refused with a range that does not.
The meters report on the quarter hour. In the control they do so seven seconds earlier.
"""
import re
import json, time
from lib import CONTROL, Cluster, ms, q, until, verdict

HOUR, DAY = 3_600_000, 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
today = ms() // DAY * DAY
days = 8 if time.gmtime((today - 7 * DAY) / 1000).tm_mday == 1 else 7  # not a month's last day
day = today - (days + 1) * DAY  # as on any day of running, one day has come due
early = 7000 if CONTROL else 0
assert c.write('\n'.join(f'm,site=s{s} v=1 {t - early}' for s in range(10) for t in range(day + HOUR // 4, today, HOUR // 4)))[0] == 204
assert c.post('/admin/flush')[0] == 200
assert c.post(f'/admin/retention?period={days}d&rollup=1d:2y&grace=1s&confirm=true')[0] == 200
series = 'm_v{site="s1"}'
assert until(lambda: sum(map(len, c.export(series, end=(day + DAY) // 1000, rollups='last')[1].values())) < 5, 100, 1), 'nothing was rolled up'


def total(window, end):
    status, answer = c.query(f'sum_over_time({series}[{window}])', time=end // 1000, nocache=1)
    assert status == 200, answer
    return [float(row['value'][1]) for row in answer['data']['result']]


assert total('1d', day + DAY) == [96]
estimate = total('8h', day + 17 * HOUR)
bounds = dict(start=(day + 9 * HOUR) // 1000, end=(day + 17 * HOUR) // 1000)
status, text = c.delete(series, **bounds)
assert status == 400 and total('1d', day + DAY) == [96], text
bounds = dict(zip(bounds, re.search(r'from (\S+Z) to (\S+Z)', text).groups()))
counted = json.loads(c.post('/admin/deletes/dry-run?' + q(match=series, **bounds))[1])['points']
assert c.delete(series, **bounds)[0] == 204
hidden = total('1d', day + DAY)
assert c.run('delete', '--purge', '--yes', '--url', c.url())[0] == 0
purged = total('1d', day + DAY)
verdict(not estimate or bool(hidden + purged),
        f'09:00 to 17:00 read as {estimate}, and the dry run counted {counted}. With the day deleted, the day sums to {hidden}, and after the purge to {purged}')
