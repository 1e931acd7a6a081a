"""W4 (P8), B9: regions that cannot flush do not stop the writes to another.

The store takes 2 s to refuse each data file of eighteen small regions with one frozen buffer each, and a busy region flushes beside them.
Six uploads in a row of one more region fail at once. Each failure sends it behind all eighteen, so its buffer fills and its writes get 503.

--control: those six uploads do not fail. The eighteen are refused as before.
"""
import itertools, os, re, time
from lib import CONTROL, Cluster, bg, ms, q, until, verdict

REFUSED, FLAKY, BUSY = 18, 18, 19
c = Cluster(n=(3, 1, 1, 1), regions=BUSY + 1, s3=True, init=['--partition-by', 'site'], opts=dict(s='--write-buffer 16MiB', c='--balance off --auto-split off'))
site = {c.get('/admin/locate?' + q(series=f'm_v{{site="{n}"}}'))['region']: n for n in range(400)}
serial, uploads, busy = itertools.count(ms() - 3_600_000), {region: [] for region in site}, []
write = lambda region, rows: c.write('\n'.join(f'e,site={site[region]} v="{os.urandom(1000).hex()}" {next(serial)}' for _ in range(rows)))[0]


def rule(method, path):
    if method == 'PUT' and '.data' in path:
        region = int(re.search(r'/regions/(\d+)/', path)[1])
        uploads[region].append(time.monotonic())
        if region < REFUSED:
            time.sleep(2)
            return 403
        if region == FLAKY and len(uploads[FLAKY]) <= 6 and not CONTROL:
            return 403


def keep_busy():
    while True:
        busy.append(write(BUSY, 25))
        time.sleep(.08)


c.proxy.rule = rule
for region in range(REFUSED):
    assert write(region, 1) == 204
c.post('/admin/flush', timeout=1)
bg(keep_busy)
assert until(lambda: all(len(uploads[region]) > 1 for region in (*range(REFUSED), BUSY)))
began, got = time.monotonic(), []
while len(got) < 230 and got.count(503) < 3 and time.monotonic() - began < 55:
    got.append(write(FLAKY, 25))
    time.sleep(.2)
verdict(503 in got, f'in {time.monotonic() - began:.0f} s the region stored {got.count(204)} writes of 50 KB and refused {got.count(503)}; '
        f'its uploads began after {[round(at - began) for at in uploads[FLAKY]]} s. The busy one had {len(uploads[BUSY])} uploads and {busy.count(503)} refusals')
