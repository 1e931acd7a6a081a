"""A delete takes only the points in its range (docs/removing.md), and hidden twins of them (docs/writing.md, "HA pairs").

b scrapes 3 s before a, and goes on for five scrapes after a has died. The last four are deleted. The one before them, which only b took,
showed until then and lies 15 s outside the range, vanishes too.
--control: the last three are deleted.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = (ms() - 3_600_000) // 1000 * 1000
for r, count in ('a', 15), ('b', 20):
    assert c.write('\n'.join(f'meter,replica={r} volts=230 {t0 + 15_000 * n - 3000 * (r == "b")}' for n in range(count)))[0] == 204
[before] = c.export('meter_volts')[1].values()
assert len(before) == 20
start = sorted(before)[17 if CONTROL else 16]
assert c.delete('meter_volts', start / 1000)[0] == 204
[after] = c.export('meter_volts')[1].values()
lost = [t - start for t in before if t < start and t not in after]
verdict(bool(lost), f'points before the range that no longer show, by ms from its start: {lost}')
