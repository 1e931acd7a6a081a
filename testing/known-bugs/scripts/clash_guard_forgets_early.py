"""One gateway lets a point replace one of another spelling that it took a moment ago.

Promised: an acknowledged point is kept (P1), and docs/writing.md, Names that clash: "A gateway sees this among the last few hundred
thousand lines or OTLP points that it took itself, since it started and since the last delete."

1. Sixteen other meters send `grid_power max` with other sets of fields, as senders that leave out empty fields do.
2. The first request also had a line that its token's `max_future` left out. Its good line was stored.
--control: the other meters all send one set of fields, and no line is in the future.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
assert c.post('/admin/limits?max_future=1h')[0] // 100 == 2
time.sleep(2)
now, lost = ms(), {}

assert c.write(f'grid_power,site=a max=1 {now}')[0] == 204
for other in range(16):
    assert c.write(f'grid_power,site=o{other} max=1,phase{0 if CONTROL else other}=1 {now}')[0] == 204
sets = c.write(f'grid,site=a power_max=2 {now}')[0]

status, text = c.write(f'line_load,site=a max=1 {now}\nclock,site=b v=1 {now + (0 if CONTROL else 86_400_000)}')
assert c.export('line_load_max')[1], (status, text)
future = c.write(f'line,site=a load_max=2 {now}')[0]

for case, status, metric in ('sets of fields', sets, 'grid_power_max'), ('a future line', future, 'line_load_max'):
    values = [v for points in c.export(metric + '{site="a"}')[1].values() for v in points.values()]
    if values != [1]:
        lost[case] = f'the second spelling got {status}, and {values} is stored'
verdict(bool(lost), f'replaced: {lost}')
