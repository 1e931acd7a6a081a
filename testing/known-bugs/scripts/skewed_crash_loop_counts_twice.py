"""`increase` passes over the falls that a pair's clocks cause, "for differences of up to 128 intervals" (docs/ha-pairs.md).

A target is down for 40 s, lives for one scrape, and is down again. b's clock is 90 s ahead. The counter's old value is added.
--control: the clocks agree.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0, LIVES = (ms() - 3_600_000) // 1000, [(-1_000_000, 457), (496, 516), (555, 1200)]  # it rises by 1 a second
lines = [f'jobs,replica={r} total={t - born} {1000 * (t0 + t + skew)}' for r, phase, skew in (('a', 0, 0), ('b', 6, 0 if CONTROL else 90))
         for t in range(phase, 1200, 15) for born, died in LIVES if born < t < died]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
increase = float(c.query('increase(jobs_total[1000s])', time=t0 + 1000)[1]['data']['result'][0]['value'][1])
verdict(increase > 1100, f'the counter rose by under 1,000, and increase gives {increase:.0f}')
