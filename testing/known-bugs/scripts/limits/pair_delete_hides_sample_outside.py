"""Timestamps alone join a pair, so a change of replica can hide a scrape. The sample is still stored, and a matcher on its replica reads it.

A pair scrapes every 15 s, both on the same tick. a misses one scrape, and b's sample fills it. Two later ranges are deleted, so that neither has three scrapes in a row there.
--control leaves out the first delete, and nothing is hidden.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = (ms() - 600_000) // 1000 * 1000
lines = [f'meter,replica=a v={n} {t0 + 15_000 * n}' for n in range(30) if n != 1]
lines += [f'meter,replica=b v={n} {t0 + 15_000 * n}' for n in range(30)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
[before] = c.export('meter_v')[1].values()
assert sorted(before.values()) == list(range(30)), before
kept = set(range(30))
for first, last in [(2, 3), (5, 14)][CONTROL:]:
    assert c.delete('meter_v', t0 // 1000 + 15 * first, t0 // 1000 + 15 * last)[0] == 204
    kept -= set(range(first, last + 1))
[after] = c.export('meter_v')[1].values()
[of_b] = c.export('meter_v{replica="b"}')[1].values()
allowed = [sorted(kept)] + ([] if CONTROL else [sorted(kept - {1})])
verdict(sorted(after.values()) not in allowed or sorted(of_b.values()) != sorted(kept),
        f'the pair hides {sorted(kept - set(after.values()))}, and b lacks {sorted(kept - set(of_b.values()))}')
