"""The bucket that ends at a month's start is stored in two pieces, if a reading falls on that midnight.

Promised (docs/rollups.md): an export gives each bucket's last point, and a delete that cuts a bucket is refused with a range that takes it whole.
The control uses the midnight of a day earlier.
"""
import calendar, re, time
from lib import CONTROL, Cluster, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
end = calendar.timegm((*time.gmtime(time.time() - 5 * 86400)[:2], 1, 0, 0, 0)) * 1000 - (24 * HOUR if CONTROL else 0)
assert c.write('\n'.join(f'm,site=s1 v=1 {end - i * 60_000}' for i in range(180)))[0] == 204
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
points = lambda: sum(map(len, c.export('m_v', rollups='last')[1].values()))
assert until(lambda: points() < 20, 100, 1), 'nothing was rolled up'
until(lambda: points() == 3, 5)  # The two months' files are rolled up one after the other.
exported = points()
status, text = c.delete('m_v', end // 1000 - 1800, end // 1000 - 1800)
assert status == 400, text
assert c.delete('m_v', *re.search(r'from (\S+Z) to (\S+Z)', text).groups())[0] == 204
left = [[row['value'][1] for row in c.query('sum_over_time(m_v[1h])', time=at // 1000)[1]['data']['result']] for at in (end - HOUR, end)]
verdict(exported != 3 or left != [['60'], []],
        f'three buckets of 60 readings export as {exported} points; after a delete of the last, the last two sum to {left}')
