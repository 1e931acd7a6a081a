"""Retention that is lengthened past its grace before `upgrade --finalize` shows leftovers of expired data, so sums over that time are short.

Promised (docs/removing.md): a period that is lengthened later "brings back nothing that was past its grace"; no partial answers.
Happens: a file that had wholly expired is gone, and one that also holds a recent point is not. Both held points of the same hour.
The half that is left shows, with a warning, and still does after the finalize. Every node runs the new release. The control finalizes first.
"""
import os
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'), bin=os.environ['SKERRY_LAST_BIN'])
now = ms()
old = now - 7_200_000
assert c.write(''.join(f'm,k=a v=1 {old + i}\n' for i in range(100)))[0] == 204 and c.post('/admin/flush')[0] == 200
expired = set(os.listdir(c.store + '/regions/0'))
assert c.write(''.join(f'm,k=b v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]))[0] == 204 and c.post('/admin/flush')[0] == 200
c.down()
c.bin = BIN
c.up()


def finalize():
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 20) and c.get('/admin/upgrade')['state'] == 'finalized'


def read():
    status, answer = c.query('sum(sum_over_time(m_v[1h]))', time=old / 1000 + 60)
    assert status == 200, answer
    return sum(float(row['value'][1]) for row in answer['data']['result']), answer.get('warnings')


assert read()[0] == 200
if CONTROL:
    finalize()
done = c.run('retention', '1h', '--grace', '1s', '--yes', '--url', c.url())
assert done[0] == 0, done
assert until(lambda: not expired & set(os.listdir(c.store + '/regions/0')), 120), 'the expired file was not dropped'
done = c.run('retention', 'forever', '--url', c.url())
assert done[0] == 0, done
before = read()
if not CONTROL:
    finalize()
after = read()
verdict({before[0], after[0]} - {0, 200}, f'200 units were written in that hour; the sum and its warnings are {before}, and in the end {after}')
