"""`increase` and `resets` pass over the falls that a pair's clocks cause, "for differences of up to 128 intervals" (docs/ha-pairs.md).

As pair_skewed_reset_counts_twice, but the target restarts twice, 45 s apart. b's clock is 56 s behind. The resets are matched to the wrong partners,
and `increase` adds the counter's whole old value. 0.7.0 has it too. --control: one restart.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0, restarts = (ms() - 900_000) // 1000, [397] if CONTROL else [397, 442]
counter = lambda t: t - max(at for at in [-1_000_000] + restarts if at < t)  # it rises by 1 a second
lines = [f'jobs,replica=a total={counter(t)} {1000 * (t0 + t)}' for t in range(0, 600, 15) if not 300 <= t < 360]
lines += [f'jobs,replica=b total={counter(t)} {1000 * (t0 + t - 56)}' for t in range(5, 600, 15)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
increase, resets = (float(c.query(f + '(jobs_total[500s])', time=t0 + 510)[1]['data']['result'][0]['value'][1]) for f in ('increase', 'resets'))
verdict(increase > 600 or resets > len(restarts), f'the counter rose by 500, with {len(restarts)} resets; increase gives {increase:.0f} and resets {resets:.0f}')
