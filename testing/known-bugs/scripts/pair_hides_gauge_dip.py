"""Each scrape that either replica of an HA pair took shows.

A tank fills by 1 a scrape. a dies, and b's probe reads 3 lower. b's first sample after the change passes for a counter's
with a skewed clock, and is hidden.
--control: the probes agree.
"""
from lib import CONTROL, Cluster, ms, verdict

LOWER = 0 if CONTROL else 3
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 3_600_000
assert c.write('\n'.join(f'tank,replica={r} level={100 + n - LOWER * (r == "b")} {t0 + 15_000 * n}'
                         for n in range(20) for r in 'ab' if r == 'b' or n < 10))[0] == 204
count = float(c.query('count_over_time(tank_level[2h])')[1]['data']['result'][0]['value'][1])
verdict(count != 20, f'{count:.0f} of 20 scrapes show')
