"""A pair reads as one series, and the other replica's samples show in the first's gaps (H8, H9).

A pair scrapes every 15 s, and b's clock is 60 s ahead. a misses four scrapes, at whose end the target restarts. b has every scrape,
but `increase` of the pair is as low as if b were not there, with no warning. The script allows an error of two intervals.
--control: the clocks agree.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0, ahead = (ms() - 900_000) // 1000, 0 if CONTROL else 60
counter = lambda t: t - 283 if t > 283 else 1000 + t  # it rises by 1 a second
lines = [f'jobs,replica=a total={counter(t)} {1000 * (t0 + t)}' for t in range(0, 600, 15) if not 225 <= t < 285]
lines += [f'jobs,replica=b total={counter(t)} {1000 * (t0 + t + ahead)}' for t in range(11, 600, 15)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
joined, of_b = (c.query(f'increase(jobs_total{matcher}[300s])', time=t0 + 450)[1] for matcher in ('', '{replica="b"}'))
value = lambda answer: round(float(answer['data']['result'][0]['value'][1]))
verdict(value(joined) < 270 and not joined.get('warnings'), f'the counter rose by 300; increase gives {value(joined)}, and {value(of_b)} for b alone; warnings: {joined.get("warnings")}')
