"""While most nodes are short of CPU, the controller waits five times as long before it calls a silent one down.

The cluster shares two cores with busy loops, and a region's leader is frozen. Its writes wait over twice the 2 s that the fault suite allows.
--control has no busy loops.
"""
import os, time
from lib import CONTROL, DATA, Cluster, ms, spawn, until, verdict

c = Cluster(n=(3, 3, 1, 1), regions=1)
write = lambda: c.write(f'm v=1 {ms()}')[0] == 204
assert until(write)
loops = [spawn(['sh', '-c', 'while :; do :; done'], DATA + '/loops.log') for _ in range(0 if CONTROL else 24)]
cores = sorted(os.sched_getaffinity(0))[-2:]
for p in [*loops, *c.p.values()]:
    spawn(['taskset', '-apc', ','.join(map(str, cores)), str(p.pid)], DATA + '/loops.log').wait()
until(lambda: not write(), 15, .01)
c.pause(c.regions()[0]['leader'])
began = time.monotonic()
time.sleep(.3)  # A write could overtake the signal.
assert until(write)
waited = time.monotonic() - began
verdict(waited > 4, f'a write waited {waited:.1f} s')
