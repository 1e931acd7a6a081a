"""A delete "also takes the other replica's sample of a deleted scrape, if that lies just outside the range" (docs/ha-pairs.md, D6).

A pair scrapes every minute, b 2 s after a. The newest rolled-up bucket is deleted. b's sample of its last scrape is still raw, 2 s later, and now shows.
--control deletes the bucket before it.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() // 86_400_000 * 86_400 - 5 * 86_400
lines = '\n'.join(f'meter,replica={r} kw=1 {1000 * (t0 + 60 * n + 2 * (r == "b"))}' for n in range(7200) for r in 'ab')
assert until(lambda: c.write(lines)[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
shown = lambda: [t // 1000 for points in c.export('meter_kw')[1].values() for t in points]
assert until(lambda: len(shown()) < 5000, 130, 1), 'nothing was rolled up'
time.sleep(3)
before = shown()
end = next(x for x, y in zip(before, before[1:]) if y - x == 60) - 3600 * CONTROL
assert c.delete('meter_kw', end - 3599, end)[0] == 204
new = [t - end for t in set(shown()) - set(before)]
verdict(bool(new), f'points that show only since the delete, in seconds after its end: {new}')
