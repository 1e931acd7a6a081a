"""A pair whose clocks differ by half an interval can misplace a counter's increase. Each copy is whole, and its own increase is what a single server would give.

Twenty targets restart without end, and live for a few scrapes each time. b's clock is 90 s ahead.
--control: the clocks agree, and the pair's increase is not too high either.
"""
import random
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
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
assert c.write('\n'.join(line.replace('jobs,', 'alone,').replace('replica=', 'server=') for line in lines if 'replica=' in line))[0] == 204
value = lambda query: float(c.query(query, time=t0 + 3500)[1]['data']['result'][0]['value'][1])
ratio = lambda selector: value(f'max(increase(jobs_total{selector}[3600s]) / on (target) sum_over_time(true_gain[3600s]))')
joined, copies = ratio(''), [ratio(f'{{replica="{r}"}}') for r in 'ab']
stored = [value(f'sum(count_over_time(jobs_total{{replica="{r}"}}[3600s]))') for r in 'ab']
sent = [sum(f'replica={r} ' in line for line in lines) for r in 'ab']
alike = [value(f'count(increase(jobs_total{{replica="{r}"}}[3600s]) == on (target) increase(alone_total{{server="{r}"}}[3600s]))') for r in 'ab']
verdict(max(copies) > 1 or alike != [20, 20] or stored != sent or (CONTROL and joined > 1),
        f'the highest increase is {joined:.2f} times what its counter gained, and by replica {copies}, as from one server for {alike} of 20; {stored} of {sent} samples are stored')
