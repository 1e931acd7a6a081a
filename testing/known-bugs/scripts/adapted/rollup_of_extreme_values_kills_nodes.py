"""A fast series that sends a huge float for "no reading" exhausts the heap of each node that tries to roll it up.

Promised (docs/promises.md, P8; docs/files.md): no one sender or region stops the others, and a merge keeps to its share of the heap.
The control sends an ordinary value.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

DAY, STEP, SPAN = 86_400_000, 20, 10_000_000
DAYS = 4
c = Cluster(n=(3, 2, 1, 1), regions=1, small=True, opts={'c': '--balance off'})
start = ms() // DAY * DAY - 70 * DAY
start = (start - (time.gmtime(start // 1000).tm_mday - 2) * DAY) // SPAN * SPAN
line = '{"metric":{"__name__":"pmu_hz"},"values":[%s],"timestamps":[%s]}' % (
    ','.join(['50' if CONTROL else '1.7e308'] * (SPAN // STEP)), ','.join(f'@{t:07}' for t in range(10, SPAN, STEP)))
firsts = range(start, start + DAYS * DAY, SPAN)
for first in firsts:
    assert until(lambda: c.post('/api/v1/import', line.replace('@', str(first // SPAN)))[0] == 204)
assert c.write('\n'.join(f'other v=1 {firsts[-1] + i}' for i in range(1, 61)))[0] == 204
assert c.post('/admin/retention?period=30d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
time.sleep(4)
assert c.write(f'live v=1 {ms()}')[0] == 204 and c.post('/admin/flush')[0] == 200


def dead():
    return {id: c.p[id].returncode for id in ('s1', 's2') if not c.alive(id)}


def rolled_up():
    status, series = c.export('other_v', rollups='last')
    return status == 200 and sum(map(len, series.values())) == 1


until(lambda: len(dead()) == 2 or (not dead() and rolled_up()), 130, 1)
assert dead() or rolled_up(), 'nothing was rolled up'
verdict(bool(dead()), f'{DAYS} days of one 50 Hz series; storage nodes that ended, with exit codes: {dead()}; '
                      f'a write to another series gets {c.write(f"live v=2 {ms()}")[0]}')
