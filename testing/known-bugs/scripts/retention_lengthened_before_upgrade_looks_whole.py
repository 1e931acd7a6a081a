"""Retention that was lengthened past its grace under 0.5.0 shows leftovers as if they were whole, also after the upgrade is finalized.

Promised: no partial answers; a lengthened period "brings back nothing that was past its grace", or at least warns (docs/removing.md).
Happens: 0.5.0 recorded no lapse, so the half that compaction left shows with no warning. The control upgrades and finalizes first.
"""
import os
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'), bin=os.environ['SKERRY_LAST_BIN'])
now = ms()
old = now - 7_200_000
assert c.write(''.join(f'm,k=a v=1 {old + i}\n' for i in range(100)))[0] == 204 and c.post('/admin/flush')[0] == 200
expired = set(os.listdir(c.store + '/regions/0'))
assert c.write(''.join(f'm,k=b v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]))[0] == 204 and c.post('/admin/flush')[0] == 200


def upgrade():
    c.down()
    c.bin = BIN
    c.up()
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 20) and c.get('/admin/upgrade')['state'] == 'finalized'


def read():
    status, answer = c.query('sum(sum_over_time(m_v[1h]))', time=old / 1000 + 60)
    assert status == 200, answer
    return sum(float(row['value'][1]) for row in answer['data']['result']), answer.get('warnings')


assert read()[0] == 200
if CONTROL:
    upgrade()
done = c.run('retention', '1h', '--grace', '1s', '--yes', '--url', c.url())
assert done[0] == 0, done
assert until(lambda: not expired & set(os.listdir(c.store + '/regions/0')), 120), 'the expired file was not dropped'
done = c.run('retention', 'forever', '--url', c.url())
assert done[0] == 0, done
if not CONTROL:
    upgrade()
total, warnings = read()
verdict(total not in (0, 200) and not warnings, f'200 units were written in that hour; after the upgrade the sum is {total}, and the warnings are {warnings}')
