"""Lengthening retention after the grace shows leftovers of expired data as if they were whole, so sums over that time are silently short.

Promised: no partial answers; expired points are hidden.
Happens: a file that had wholly expired is gone, and one that also holds a recent point is not. Both held points of the same hour.
In the control the period is lengthened within the grace.
"""
import os, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'))
now = ms()
old = now - 7_200_000
assert c.write(''.join(f'm,k=a v=1 {old + i}\n' for i in range(100)))[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(''.join(f'm,k=b v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]))[0] == 204 and c.post('/admin/flush')[0] == 200
done = c.run('retention', '1h', '--grace', '1d' if CONTROL else '1s', '--yes', '--url', c.url())
assert done[0] == 0, done
until(lambda: len(os.listdir(c.store + '/regions/0')) < 2, 20 if CONTROL else 90)
done = c.run('retention', 'forever', '--url', c.url())
assert done[0] == 0, done
time.sleep(2)
status, answer = c.query('sum(sum_over_time(m_v[1h]))', time=old / 1000 + 60)
total = float(answer['data']['result'][0]['value'][1]) if status == 200 and answer['data']['result'] else None
verdict(total not in (None, 200), f'200 units were written in that hour; the query gives {answer}')
