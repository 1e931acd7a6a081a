"""`rate`, `increase` and `resets` pass over the falls that a pair's clocks cause, "for differences of up to 128 intervals". If the counter
really resets they may "be low" (docs/ha-pairs.md), and they "count a real one once" (CHANGELOG.md).

A pair scrapes every 15 s, and b's clock is 56 s behind, under four intervals. a misses four scrapes, and 37 s after its return the target restarts.
b's sample from after the restart fills a's gap, so the reset counts twice, and `increase` adds the counter's whole old value.
--control: b's clock is 26 s behind.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0, behind = (ms() - 900_000) // 1000, 26 if CONTROL else 56
counter = lambda t: t - 397 if t > 397 else 1_000_000 + t  # it rises by 1 a second
lines = [f'jobs,replica=a total={counter(t)} {1000 * (t0 + t)}' for t in range(0, 600, 15) if not 300 <= t < 360]
lines += [f'jobs,replica=b total={counter(t)} {1000 * (t0 + t - behind)}' for t in range(5, 600, 15)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
value = lambda expression: float(c.query(expression, time=t0 + 510)[1]['data']['result'][0]['value'][1])
joined, resets = value('increase(jobs_total[500s])'), value('resets(jobs_total[500s])')
alone = [round(value(f'increase(jobs_total{{replica="{r}"}}[500s])')) for r in 'ab']
verdict(joined > 600 or resets > 1, f'the counter rose by 500 and reset once; increase gives {joined:.0f} and resets {resets:.0f}; each replica alone gives {alone}')
