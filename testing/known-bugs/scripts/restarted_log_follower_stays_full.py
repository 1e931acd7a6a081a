"""A log follower that restarts with less room than an uncommitted append stays full and out of its topic, though a flush would free 20 MB of it.

Promised (P6): a full disk and a crash cost only time, and a node that returns catches up. Under two reserves, flushes free the log.
Happens: the leader has logged one large append when other files leave 1 MiB on both followers' disks, and one follower restarts. The other
is freed and writes go on. The restarted one copies the append, fills its disk, and recovers only once an operator makes room. `status` says
to wait for it. The control has the full disks and the restart, but no append in flight. Needs nft.
"""
import os, sys
if not os.environ.get('OWN_MOUNTS'):
    os.execvpe('unshare', ['unshare', '--mount', sys.executable, '-u', *sys.argv], {**os.environ, 'OWN_MOUNTS': '1'})
import atexit, shutil, subprocess, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

class Cuttable(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections."""

    def command(self, id):
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]

    def cut(self, a, b):
        rules = ''.join(f'meta skgid {self.http(x)} tcp dport {self.http(y) + 1} drop; ' for x, y in ((a, b), (b, a)))
        subprocess.run(['nft', 'table inet cut { chain out { type filter hook output priority 0; ' + rules + '}; }'], check=True)


c = Cuttable(n=(3, 1, 1, 1), regions=1, opts=dict(l='--disk-reserve 4MiB', c='--balance off'), start=False)
for id in 'l1', 'l2', 'l3':
    os.mkdir(f'{c.dir}/{id}')
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=96m', 'log', f'{c.dir}/{id}'], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/{id}'])
c.up()
batch = lambda rows: ''.join(f'm,k={k} v="{os.urandom(5000).hex()}" {ms()}\n' for k in range(rows))
free = lambda id: shutil.disk_usage(f'{c.dir}/{id}').free
for _ in range(40):
    assert c.write(batch(50))[0] == 204
time.sleep(5)
topic = c.get('/admin/topics')[0]
a, b = [id for id in topic['replicas'] if id != topic['leader']]
large = batch(180)
c.pause(a)
c.cut(topic['leader'], b)
if not CONTROL:
    bg(c.write, large)
time.sleep(1)
c.kill(a)
for id in a, b:
    with open(f'{c.dir}/{id}/other', 'wb') as other:
        os.posix_fallocate(other.fileno(), 0, free(id) - (1 << 20))
time.sleep(2)
subprocess.run(['nft', 'flush ruleset'], check=True)
c.start(a)
assert until(lambda: free(b) > 8 << 20 and c.write(f'm,k=0 v=1 {ms()}')[0] == 204, 60), 'writes did not come back'
if until(lambda: free(a) > 8 << 20 and c.ready(a), 45):
    verdict(False, f'{a} is back, with {free(a) >> 20} MiB free')
seen = f'45 s after writes came back, {a} has {free(a)} bytes free and says: {c.log(a).splitlines()[-1][-120:]}; the problems are {c.get("/admin/problems")}'
os.remove(f'{c.dir}/{a}/other')
verdict(True, f'{seen}; once space is freed by hand, it is ready: {bool(until(lambda: c.ready(a), 30))}')
