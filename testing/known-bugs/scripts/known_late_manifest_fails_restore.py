"""A manifest upload that lands late makes a restore from the cluster's own, undamaged store fail.

Promised: what is flushed can be restored from the object store alone (P7), and store calls whose outcome is unknown are tolerated.
Happens: a leader dies with a manifest on its way. The next leader deletes the unlisted data file. The manifest then lands, and the
restore takes it for the newest and reports a missing file. --deletion-delay is short only to save time. In the control it never lands.
"""
import os, threading, time
from lib import CONTROL, Cluster, DATA, bg, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, s3=True, opts=dict(s='--deletion-delay 3s', c='--balance off'))
now = ms()
assert c.write(f'm v=1 {now}')[0] == 204
assert c.post('/admin/flush')[0] == 200
assert c.write(f'm v=2 {now + 1}')[0] == 204
held, release, deletes = [], threading.Event(), []


def rule(method, path):
    if method == 'PUT' and '/manifests/0/0/' in path and not held:
        held.append(path)
        release.wait()
        return 500 if CONTROL else None


files = lambda: set(os.listdir(c.dir + '/minio/bucket/c/regions/0'))
flushed, leader = files(), c.regions()[0]['leader']
c.proxy.rule = rule
bg(c.post, '/admin/flush', timeout=1)
assert until(lambda: held, 20), 'no manifest was uploaded'
unlisted = files() - flushed
c.kill('g1', 'c1', leader)  # so that the flush is not asked for again
c.start('c1')
c.start('g1')
gone = until(lambda: not unlisted & files(), 60)
release.set()
time.sleep(.5)
c.down()
code, text = c.run('restore', '--from', c.store, '--store', DATA + '/restored', *c.s3)
if code:
    verdict(True, f'the restore exits with {code}: {text}')
series = Cluster('new', 9500, n=(3, 1, 1, 1), store=DATA + '/restored').export('m_v')[1]
verdict(now not in series.get('__name__=m_v', {}), f'restored {series}; the unlisted file was deleted: {bool(gone)}')
