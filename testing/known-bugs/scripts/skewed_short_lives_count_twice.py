"""`increase` passes over the falls that a pair's clocks cause, "for differences of up to 128 intervals" (docs/ha-pairs.md).

Twenty targets restart without end, and live for a few scrapes each time. b's clock is 90 s ahead. Some lives count twice.
--control: the clocks agree.
"""
import random
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0, draw, lines = (ms() - 7_200_000) // 1000, random.Random(1), []
for target in range(20):
    born = 0
    while born < 3000:
        died = born + draw.randint(5, 90)
        lines += [f'jobs,target={target},replica={r} total={t - born} {1000 * (t0 + t + skew)}'
                  for r, phase, skew in (('a', 0, 0), ('b', 6, 0 if CONTROL else 90)) for t in range(born, died) if t % 15 == phase]
        lines.append(f'true,target={target} gain={died - born} {1000 * (t0 + died)}')
        born = died + draw.randint(0, 45)
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
query = 'max(increase(jobs_total[3600s]) / sum_over_time(true_gain[3600s]))'
ratio = float(c.query(query, time=t0 + 3500)[1]['data']['result'][0]['value'][1])
verdict(ratio > 1, f'the highest increase is {ratio:.2f} times what its counter gained')
