"""The console says what is blocked, and why. It refreshes every 2 s.

Its gateway is paused, and the only storage node is killed. For 15 s or more the page shows a healthy cluster, with no sign that it is old.
--control leaves the gateway running.
"""
import time
from browser import Console
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 1, 1, 1))
page = Console(c)
warned = lambda: page.text('#problem') or page.text('#problems')
assert until(lambda: not warned())
if not CONTROL:
    c.pause('g1')
c.kill('s1')
began = time.monotonic()
warning = until(warned, 40)
took = time.monotonic() - began
verdict(took > 10, f'the page looked healthy for {took:.0f} s, and then said: {(warning or "nothing").splitlines()[0]}')
