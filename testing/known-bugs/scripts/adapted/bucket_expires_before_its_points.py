"""A bucket vanishes as soon as its first point expires, though its later points are within the period.

Promised (docs/rollups.md): a plain selector is exact at a bucket's end, and an answer that may not be exact has a warning.
The control's cutoff lies before the bucket.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

MINUTE, DAY = 60_000, 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
end = ms() // DAY * DAY - 20 * DAY
end -= DAY * (time.gmtime(end // 1000).tm_mday == 1)
assert c.write('\n'.join(f'm,site=s1 v=7 {end - i * MINUTE}' for i in range(1440)))[0] == 204
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=3d&rollup=1d:2y&grace=1s&confirm=true')[0] == 200
assert until(lambda: sum(map(len, c.export('m_v', rollups='last')[1].values())) == 1, 100, 1), 'nothing was rolled up'


def is_wrong():
    answer = c.query('m_v', time=end // 1000)[1]
    return [row['value'][1] for row in answer['data']['result']] != ['7'] and not answer.get('warnings')


cutoff = end - (25 if CONTROL else 23) * 60 * MINUTE
assert c.post(f'/admin/retention?period=3d&rollup=1d:{(ms() - cutoff) // 1000}s&confirm=true')[0] == 200
hidden = is_wrong()
time.sleep(5)
assert c.post('/admin/retention?period=3d&rollup=1d:2y')[0] == 200
lost = is_wrong()
verdict(hidden or lost, f'a reading at least 23 hours after the cutoff is missing with no warning: {hidden}; also under a longer period: {lost}')
