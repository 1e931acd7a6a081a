"""The console says what is blocked, why, and what to do.

The page lists a problem. Then its gateway dies. It says that it shows the cluster as of its last refresh, but drops that refresh's problems.
--control leaves the gateway running.
"""
import time
from browser import Console
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 1, 1, 1))
page = Console(c)
c.kill('s1')
before = until(lambda: page.text('#problems strong'))
assert before
if not CONTROL:
    c.kill('g1')
assert until(lambda: 'cannot be reached' in page.text('#problem'), 6 if CONTROL else 60) or CONTROL
time.sleep(1)
after = page.text('#problems strong')
verdict(not after, f'the page listed "{before}"; now it lists "{after}", under "{page.text("#problem")}"')
