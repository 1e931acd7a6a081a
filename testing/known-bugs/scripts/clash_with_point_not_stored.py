"""A line is refused for good, for clashing with a point that is not stored.

Promised: "A refused write leaves no trace", a passing condition never gets 4xx, and docs/writing.md, Names that clash:
"To replace that point, use its spelling".

1. While the storage node is down, `grid_power max` waits and gets 503. Meanwhile `grid power_max` gets 400 and "do not resend".
   Neither is stored. 0.5.0 answers both with 503.
2. `line load_max` has replaced `line_load max` through another gateway. Its own plain correction then gets 400 from the first.
--control leaves out the first spelling's writes.
"""
import time
from lib import CONTROL, Cluster, bg, ms, verdict

c = Cluster(n=(3, 1, 1, 2))
now, wrong = ms(), []
first = 'min' if CONTROL else 'max'

assert c.write(f'line_load,site=a {first}=1 {now}')[0] == 204
if c.write(f'line,site=a load_max=2 {now}', g='g2')[0] == 204 and (status := c.write(f'line,site=a load_max=3 {now}')[0]) != 204:
    wrong.append(f'a correction in the stored spelling got {status}')

c.kill('s1')
time.sleep(3)
waiting = bg(c.write, f'grid_power,site=a {first}=1 {now}')
time.sleep(1)
status = c.write(f'grid,site=a power_max=2 {now}')[0]
waiting.join()
assert waiting.result[0] == 503, waiting.result
c.up()
if status == 400:
    wrong.append(f'a line got 400 because of one that got 503; stored: {c.export("grid_power_max")[1]}')
verdict(bool(wrong), '; '.join(wrong) or 'nothing was refused for good')
