"""A delete removes what an export with the same bounds shows (docs/removing.md), and takes both copies of a pair (docs/writing.md).

One scrape has a bad reading. An export shows it once, and the operator deletes and purges it by that timestamp. The other replica's
copy, 3 s later, which no read showed, now fills the gap. So the reading is still there, and the series has as many points as before.
--control: both replicas stamp the scrape alike.
"""
from lib import CONTROL, Cluster, ms, verdict

OFFSET = 0 if CONTROL else 3000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = (ms() - 3_600_000) // 1000 * 1000
for n in range(20):
    for r in 'ab':
        assert c.write(f'meter,job=j,instance=i,replica={r} volts={9999 if n == 10 else 230} {t0 + 15_000 * n + OFFSET * (r == "b")}')[0] == 204
[before] = c.export('meter_volts')[1].values()
[bad] = [t for t, v in before.items() if v == 9999]
assert c.delete('meter_volts', bad / 1000, bad / 1000)[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
[after] = c.export('meter_volts')[1].values()
new = {t - bad: v for t, v in after.items() if t not in before}
verdict(bool(new) or bad in after, f'{len(before)} points before the delete of one, and {len(after)} after. New ones, by ms from it: {new}')
