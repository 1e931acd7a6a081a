"""A refused write leaves no trace, and may be sent again (docs/writing.md: Statuses).

A write's new series are charged to its token before the write is admitted, and a 503 does not give them back. That they are paid for
is known only to the regions' leaders, in memory. So if a region changes its leader before the agent's repeat gets through, the
repeat is charged again. It no longer fits and gets 400, which an agent drops, though the token has stored none of these series.

Here two log nodes stand still for a few seconds, which gives the 503, and then the regions are moved.
The control has the same pause and moves, but sends the write only after them.
"""
import time
from lib import CONTROL, Cluster, bg, ms, until, verdict

SERIES, LIMIT = 800, 1000
c = Cluster(n=(3, 2, 1, 1))
assert c.post(f'/admin/limits?name=anonymous&new_series_per_hour={LIMIT}')[0] // 100 == 2
assert until(lambda: c.write('\n'.join(f'flood,k={k} v=1 {ms()}' for k in range(LIMIT + 1)))[0] == 400), 'the limit is not in force'
old = lambda: '\n'.join(f'old,k={k} v=1 {ms()}' for k in range(30))
assert c.write(old())[0] == 204
batch = '\n'.join(f'meter,m={m} kwh=1 {ms()}' for m in range(SERIES))

c.pause('l1'), c.pause('l2')
waiting = bg(c.write, old())
time.sleep(4)
if not CONTROL:
    refused = c.write(batch)
    assert refused[0] == 503, refused
c.resume('l1'), c.resume('l2')
waiting.join()
assert until(lambda: c.write(old())[0] == 204)
assert c.export('meter_kwh')[1] == {}
counted = c.get('/admin/limits')['tokens'][0]['new_series_last_hour']

for region in c.regions():
    done = c.run('move', str(region['id']), '--url', c.url())
    assert done[0] == 0, done
time.sleep(2)
status, text = until(lambda: (answer := c.write(batch))[0] in (204, 400) and answer, step=1)
stored = len(c.export('meter_kwh')[1])
verdict(stored < SERIES, f'with 30 series stored, {counted} were counted against the limit of {LIMIT}; '
        f'the write of {SERIES} new series then got {status}, and {stored} are stored. {text[:150]}')
