"""With a replica label "queries need no change" (docs/writing.md), and a query may read about 3M points of a series (README).

A pair samples at 500 Hz. A query of one second, which is 500 points, decodes 32 minutes of both copies on either side, and is refused.
--control: one sender, with no replica label.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'], small=False)
t0 = (ms() - 7_200_000) // 1000 * 1000
for minute in range(64):
    for label in [''] if CONTROL else [',replica=a', ',replica=b']:
        assert c.write('\n'.join(f'wave{label} v=1 {t0 + 60_000 * minute + 2 * n}' for n in range(30_000)))[0] == 204
status, answer = c.query('count_over_time(wave_v[1s])', time=t0 / 1000 + 32 * 60)
verdict(status != 200 or answer['data']['result'][0]['value'][1] != '500', f'{status} {answer}')
