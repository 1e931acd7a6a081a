"""W4 (P8), B3, B9: reads from a region's leader include every acknowledged write, and no backlog starves other regions.

The store is slow. Two of three storage nodes die, each with a buffer that is half full of calm regions. Their regions do not fit in the
buffer of the third, so reading one point waits for flushes, or fails. --control writes a tenth as much, which fits.
"""
import os, time
from lib import CONTROL, Cluster, ms, q, until, verdict
import itertools

c = Cluster(n=(3, 3, 1, 1), regions=15, init=['--partition-by', 'site'], opts=dict(s='--write-buffer 32MiB --store-upload-limit 128KiB', c='--balance off'))
site = {c.get('/admin/locate?' + q(series=f'm_v{{site="{n}"}}'))['region']: n for n in range(150)}
serial, start = itertools.count(), ms() - 86400_000
for region in range(15):
    assert c.write(f'meter,site={site[region]} v=1 {start}')[0] == 204
for _ in range(3 if CONTROL else 30):  # each under an eighth of the buffer, so it is not flushed
    for region in range(15):
        assert c.write('\n'.join(f'event,site={site[region]} text="{os.urandom(2000).hex()}" {start + next(serial)}' for _ in range(25)))[0] == 204
assert c.export('meter_v')[0] == 200
for node in 's1', 's2':
    c.kill(node)
    assert until(lambda: node not in [r['leader'] for r in c.regions()])
    # A second death within 5 s of a replay would have the regions held, which is second_death_holds_regions.
    time.sleep(8 if node == 's1' else 0)
began = time.monotonic()
answered = until(lambda: c.export('meter_v')[0] == 200, 25)
waited = time.monotonic() - began
verdict(waited > 10, f'after the failovers, reading a point from each region {"took" if answered else "had no answer in"} {waited:.1f} s')
