"""A pair's sample is judged by the 32 minutes on either side of it, whatever the query's range, and each scrape shows once (docs/writing.md, HA pairs).

A pair sends a text of 66 kB every 15 s, b 1 s after a. a misses one scrape, and b those on either side of it. One such text outweighs a margin, so a short
export sees one neighbour on each side, takes the interval for twice what it is, and leaves out a sample that a whole export shows.
--control: the texts are short.
"""
import os
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() // 1000 - 7200
for replica, offset, missed in ('a', 0, (5,)), ('b', 1, (4, 6)):
    for n in range(11):
        if n not in missed:
            text = os.urandom(5 if CONTROL else 33_000).hex()
            assert c.write(f'm,replica={replica} v="{text}" {(t0 + 15 * n + offset) * 1000}')[0] == 204
shown = lambda **range: [t // 1000 - t0 for points in c.export('m_v', **range)[1].values() for t in points if 70 <= t // 1000 - t0 <= 80]
whole, short = shown(), shown(start=t0 + 70, end=t0 + 80)
verdict(whole != short, f'from second 70 to 80, a whole export shows {whole}, and an export of that range {short}')
