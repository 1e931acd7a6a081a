"""Once a delete has succeeded no read shows its points (D6), and a pair reads as one series (H8).

A pair scrapes every 15 s, b 2 s after a. One scrape has a bad reading, 9999. The user deletes exactly the time at which an export shows it.
The delete gets 204, and the reading shows again 2 s later, at a time where no read had a point before. 0.6.0 removed both copies.
The script also holds if the delete is refused. --control has both replicas scrape at the same times.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = (ms() - 600_000) // 1000 * 1000
lines = [f'meter,replica={r} kw={9999 if n == 10 else n} {t0 + 15_000 * n + late}' for n in range(20) for r, late in (('a', 0), ('b', 0 if CONTROL else 2000))]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
[before] = c.export('meter_kw')[1].values()
[bad] = [t for t, v in before.items() if v == 9999]
status, _ = c.delete('meter_kw', bad // 1000, bad // 1000)
[after] = c.export('meter_kw')[1].values()
new = {(t - t0) / 1000: v for t, v in after.items() if t not in before}
peak = c.query('max_over_time(meter_kw[1h])')[1]['data']['result'][0]['value'][1]
verdict(status == 204 and 9999 in after.values(), f'the delete of 9999 at {(bad - t0) / 1000} s got {status}; points that show only since: {new}; max_over_time is {peak}')
