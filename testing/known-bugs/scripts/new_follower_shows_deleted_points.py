"""After a delete's 204 no read shows its points, unless it reads a follower that is over 5 s behind (docs/removing.md).

A delete waits only for followers that serve reads when they are asked. One that is still loading its manifest is
passed over. It then counts itself level by what the log told it before that load, and serves the points that were
deleted meanwhile, until it has loaded the next manifest. Here a follower's node restarts, and the store takes a
second to return a manifest, so the follower is never 5 s behind. In the control the delete comes once it serves.
"""
import threading, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, s3=True, opts={'c': '--followers 1 --balance off'})
assert c.write('\n'.join(f'meter,customer={name} kw=1 {ms()}' for name in ('gone', 'kept')))[0] == 204
assert c.post('/admin/flush')[0] == 200
[follower] = until(lambda: c.regions()[0]['followers'])
c.terminate(follower)
assert until(lambda: not c.regions()[0]['followers'])
loading = threading.Event()


def slow_manifests(method, path):
    if method == 'GET' and '/manifests/' in path and '?' not in path:
        loading.set()
        time.sleep(1)


c.proxy.rule = slow_manifests
c.start(follower)
assert loading.wait(60), 'the follower loaded no manifest'
if CONTROL:
    time.sleep(4)
asked = time.monotonic()
assert c.delete('{customer="gone"}')[0] == 204
answered, shown = time.monotonic(), []
while (sent := time.monotonic()) < asked + 4.5:
    status, series = c.export('meter_kw', read_from='follower')
    assert status == 200 and any('kept' in key for key in series), series
    shown += [sent - answered] * any('gone' in key for key in series)
assert answered < asked + 3.5 and c.regions()[0]['followers'] == [follower], c.regions()
verdict(bool(shown), f'the delete got 204 after {answered - asked:.1f} s. {len(shown)} later reads from the follower showed its point'
        + (f', from {shown[0]:.1f} to {shown[-1]:.1f} s after that' if shown else ''))
