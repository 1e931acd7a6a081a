"""Two nearly full log disks and one restart stop a topic until an operator frees space, though a flush would free plenty.

Promised: a full disk and any crash are tolerated, and cost only time (P6). Under two reserves, regions flush and so free the log.
Happens: the leader has logged one large append when other files fill both followers' disks to 1 MiB, and one follower restarts. It cannot
recover without that append, the other declines it, and the checkpoints wait behind it. A link is cut for 3 s to keep the append in flight.
The control has the full disks and the restart, but no append in flight.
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
answers = []
taken = lambda: answers.append(c.write(f'm,k=0 v=1 {ms()}')) or answers[-1][0] == 204
if until(taken, 60):
    verdict(False, f'writes are taken again; {free(a) >> 20} and {free(b) >> 20} MiB are free')
seen = f'after 60 s a write gets {str(answers[-1])[:300]}; {a} says: {c.log(a).splitlines()[-1][-200:]}'
for id in a, b:
    os.remove(f'{c.dir}/{id}/other')
verdict(True, f'{seen}; once space is freed by hand, writes are taken: {bool(until(taken, 30))}')
