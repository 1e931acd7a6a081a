"""One series has labels of 16,383 bytes, the documented limit. Once its region is rolled up, the region's other series must
still be readable, with the same sums. With --control the labels are 100 bytes shorter."""
from lib import CONTROL, Cluster, ms, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // HOUR * HOUR - 240 * HOUR
times = range(start + 60_000, start + 2 * HOUR, 60_000)
assert c.write('\n'.join(f'm,site=s{n} v=1 {t}' for n in range(10) for t in times))[0] == 204
wide = c.write(f'other,site=s5,x={"v" * (16271 if CONTROL else 16371)} v=1 {start + 60_000}')[0]
assert c.post('/admin/flush')[0] == 200


def sums():
    found = []
    for n in range(10):
        status, answer = c.query('sum_over_time(m_v{site="s%d"}[2h])' % n, time=(start + 2 * HOUR) / 1000, timeout='2s')
        found.append([row['value'][1] for row in answer['data']['result']] if status == 200 else status)
    return found


def rolled_up():
    status, series = rolled_up.last = c.export('m_v', rollups='last')
    return status != 200 or sum(map(len, series.values())) < 100


before = sums()
assert before == [[str(len(times))]] * 10, before
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
assert until(rolled_up, 100, 1), 'nothing was rolled up'
after = sums()
status, exported = rolled_up.last
verdict(after != before or status != 200, f'the long series got {wide}; after the rollup ten other series sum to {after}, and their export gets {status} {str(exported)[:200] if status != 200 else ""}')
