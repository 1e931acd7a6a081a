"""docs/deploying.md: --flush-age is "the longest that a write stays only in the log".

A new leader counts the age of a region's entries from its own replay. So each move, failover or restart starts the clock again,
and a region that changes its leader more often than the flush age is never flushed by age. With --control nothing moves.
"""
import time
from lib import CONTROL, Cluster, until, verdict
import glob

AGE = 10
c = Cluster(regions=1, opts={'s': f'--flush-age {AGE}s', 'c': '--balance off'})
assert c.write('m,k=a v=1 1000')[0] == 204
start, moves = time.monotonic(), 0
files = lambda: glob.glob(c.store + '/regions/0/*.data')
while time.monotonic() - start < 5 * AGE and not until(files, AGE / 2):
    if not CONTROL:
        to = 's1' if c.regions()[0]['leader'] == 's2' else 's2'
        assert c.post(f'/admin/regions/0/move?to={to}')[0] == 200
        moves += 1
waited = time.monotonic() - start
verdict(waited > 2 * AGE, f'with --flush-age {AGE}s and {moves} moves, the write was ' + ('in a file' if files() else 'still only in the log') + f' after {waited:.0f} s')
