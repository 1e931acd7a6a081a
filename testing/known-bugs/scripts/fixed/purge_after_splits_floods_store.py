"""One point is erased from 64 regions that splits have just made, on a store that serves 100 calls a second. The purge must end within a minute.

In the control the cluster was formatted with 64 regions.
"""
import collections, threading, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=64 if CONTROL else 1, s3=True, opts=dict(c='--balance off'))


def fill():
    now = ms()
    assert c.write(''.join(f'kw,meter=m{i} v=1 {now}\n' for i in range(5000)))[0] == 204
    assert c.post('/admin/flush')[0] < 300


fill()
while (count := len(c.regions())) < 64:
    for split in [bg(until, lambda id=region['id']: c.post(f'/admin/regions/{id}/split')[0] < 300 or id not in [r['id'] for r in c.regions()]) for region in c.regions()]:
        split.join()
    assert until(lambda: len(found := c.regions()) == 2 * count and all(r['state'] == 'active' for r in found))
    fill()
lock, calls, free_at = threading.Lock(), collections.Counter(), 0


def store(method, path):
    global free_at
    with lock:
        now = time.monotonic()
        free_at = max(free_at, now) + 1 / 100
        wait = free_at - now
        calls['LIST' if 'list-type' in path else method] += 1
    time.sleep(wait)


c.proxy.rule = store
began = time.monotonic()
purge = bg(c.run, 'delete', '--url', c.url(), '--match', '{meter="m7"}', '--yes', '--purge')
purge.join(110)
took = time.monotonic() - began
assert not purge.result or purge.result[0] == 0, purge.result
verdict(took > 60, f'after {took:.0f} s and {sum(calls.values())} calls, {dict(calls)}, the purge has {"" if purge.result else "not "}ended')
