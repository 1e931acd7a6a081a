"""Lengthening retention with `init --retention` or `up --retention` after the grace shows leftovers of expired data, with only a warning.

`skerry retention` deletes those leftovers first. The flag changes the settings behind the controller, and does not.
In the control the period is lengthened within the grace.
"""
import os
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'))
now = ms()
old = now - 7_200_000
assert c.write(''.join(f'm,k=a v=1 {old + i}\n' for i in range(100)))[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(''.join(f'm,k=b v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]))[0] == 204 and c.post('/admin/flush')[0] == 200
done = c.run('retention', '1h', '--grace', '1d' if CONTROL else '1s', '--yes', '--url', c.url())
assert done[0] == 0, done
until(lambda: len(os.listdir(c.store + '/regions/0')) < 2, 20 if CONTROL else 90)
c.down()
done = c.run('init', '--store', c.store, '--log-nodes', 'l1,l2,l3', '--retention', '100y')
assert done[0] == 0, done
c.up()
status, answer = c.query('sum(sum_over_time(m_v[1h]))', time=old / 1000 + 60)
total = float(answer['data']['result'][0]['value'][1]) if status == 200 and answer['data']['result'] else None
verdict(total not in (None, 200), f'200 units were written in that hour; the query gives {answer}')
