"""Replica a misses one scrape while a slow counter's target restarts once, with a burst as it starts. The clocks agree.

Promised (H9): b fills a's gap, so increase and resets are those of the exported samples. In --control only b sends.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() // 1000 - 3600
A = [62] * 40 + [None, 240] + [500] * 40
B = [62] * 40 + [40, 340] + [500] * 40
lines = [f'm,replica={r} v={v} {1000 * (t0 + 15 * n + late)}' for r, late, values in (('a', 0, [] if CONTROL else A), ('b', 5, B)) for n, v in enumerate(values) if v]
assert c.write('\n'.join(lines))[0] == 204
[shown] = c.export('m_v')[1].values()
assert c.write('\n'.join(f'plain v={v} {t}' for t, v in shown.items()))[0] == 204
got, want = ([c.query(f'{f}({name}[1h])', time=t0 + 1950)[1]['data']['result'][0]['value'][1] for f in ('increase', 'resets')] for name in ('m_v', 'plain_v'))
verdict(got != want, f'increase and resets are {got}, and those of the exported samples {want}')
