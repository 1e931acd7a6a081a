"""Buckets of 10 minutes are merged into buckets of 15, and two thirds of the readings are lost for good.

Promised (docs/rollups.md): of any two resolutions in a cluster one must be a multiple of the other, and sums over whole buckets are exact.
A change from 10m to 15m is refused, but one by way of 1h is not. The control ends at 20m.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

MINUTE, DAY = 60_000, 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
end = ms() // DAY * DAY - 10 * DAY - DAY // 2


def rule(resolution):
    status = c.post(f'/admin/retention?period=3d&rollup={resolution}:2y&grace=1s&confirm=true')[0]
    time.sleep(5)
    assert c.write(f'live v=1 {ms()}')[0] == 204 and c.post('/admin/flush')[0] == 200
    return status


def stored():
    return sum(map(len, c.export('m_v', rollups='last')[1].values()))


def total():
    answer = c.query('sum_over_time(m_v[6h])', time=end // 1000)[1]
    return [row['value'][1] for row in answer['data']['result']], answer.get('warnings')


assert c.write('\n'.join(f'm,site=s1 v=1 {end - i * MINUTE}' for i in range(360)))[0] == 204
assert rule('10m') == 200
assert until(lambda: stored() == 36, 80, 1), 'nothing was rolled up'
assert total() == (['360'], None)
statuses = rule('1h'), rule('20m' if CONTROL else '15m')
until(lambda: stored() != 36, 85, 1)
verdict(total()[0] != ['360'], f'the changes got {statuses}; the sum of 360 readings of 1, and its warnings: {total()}')
