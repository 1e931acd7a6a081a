"""Promised: no one query stops the others (P8), and a read of one device runs at once.

time() in a subquery is sent to the storage nodes as a table of 8 bytes for each step. A node admits
a scan of any size while it holds under 32 MiB of requests, and refuses every scan once it holds
more. So one query that uses time() five times over 864,000 steps makes all other reads, through
every gateway, fail on every node for as long as it runs.

The control has constants in place of time(), and runs as long.
"""
import time
from lib import CONTROL, Cluster, bg, ms, verdict

c = Cluster(n=(3, 1, 1, 2), small=False, opts={'l': '--small', 'c': '--small', 'g2': '--small', 's': '--query-parallelism 2'})
at = ms()
assert c.write('\n'.join(f'meter,id=m{i} seen={at // 1000} {at}' for i in range(20000)))[0] == 204
assert c.query('meter_seen{id="m1"}', 'g2')[0] == 200
now = '2e9' if CONTROL else 'time()'
heavy = bg(c.query, f'max(max_over_time(({now} - meter_seen < {now} < {now} < {now} < {now})[10d:1s]))', 'g1', timeout='30s')
slowest, failures = 0, []
while not slowest or heavy.is_alive():
    time.sleep(.5)
    began = time.monotonic()
    status, text = c.query('meter_seen{id="m1"}', 'g2')
    slowest = max(slowest, time.monotonic() - began)
    failures += [text.strip()] if status != 200 else []
print('the one query got', str(heavy.result)[:150])
verdict(slowest > 10 or bool(failures), f'beside one query, a read of one series took up to {slowest:.1f} s, and {len(failures)} failed {failures[:1]}')
