"""One series has one writer. Two senders of one series get their points interleaved, and none is lost unless their timestamps are equal.

Two workers each count to 10, from different totals, under the same labels. --control gives each a label of its own, and their increases are then right.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
t0 = ms() // 1000 * 1000 - 600_000
sent = {worker: {t0 + 15_000 * n + 7000 * worker: 5000 * worker + n for n in range(11)} for worker in (0, 1)}
for worker, points in sent.items():
    labels = f',worker={worker}' if CONTROL else ''
    assert until(lambda: c.write('\n'.join(f'jobs{labels} total={value} {at}' for at, value in points.items()))[0] == 204, 30)
stored = list(c.export('jobs_total')[1].values())
rise = c.query('sum(max_over_time(jobs_total[1h]) - min_over_time(jobs_total[1h]))')[1]['data']['result'][0]['value'][1]
right = all(points in stored for points in sent.values()) and rise == '20' if CONTROL else stored == [sent[0] | sent[1]]
verdict(not right, f'{len(stored)} series have {sum(map(len, stored))} of 22 points, and rise by {rise}')
