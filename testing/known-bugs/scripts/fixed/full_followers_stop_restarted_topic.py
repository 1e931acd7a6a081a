"""Two nearly full log disks, whose nodes both restart, stop a topic until an operator frees space, though a flush would free plenty.

Promised: a full disk and any crashes are tolerated, and cost only time (P6). Under two reserves, regions flush and so free the log (L6).
The leader has logged one large append when other files fill both followers' disks to 1 MiB, and all three machines restart.
The control has the full disks and the restarts, but no append in flight.
"""
import os, sys
if not os.environ.get('OWN_MOUNTS'):
    os.execvpe('unshare', ['unshare', '--mount', sys.executable, '-u', *sys.argv], {**os.environ, 'OWN_MOUNTS': '1'})
import atexit, shutil, subprocess, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(l='--disk-reserve 4MiB', c='--balance off'), start=False)
for id in 'l1', 'l2', 'l3':
    os.mkdir(f'{c.dir}/{id}')
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=96m', 'log', f'{c.dir}/{id}'], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/{id}'])
c.up()
batch = lambda rows: ''.join(f'm,k={k} v="{os.urandom(5000).hex()}" {ms()}\n' for k in range(rows))
free = lambda id: shutil.disk_usage(f'{c.dir}/{id}').free
for _ in range(40):
    assert c.write(batch(50))[0] == 204
for _ in range(5):
    assert c.write('small v=1')[0] == 204
    time.sleep(1)
topic = c.get('/admin/topics')[0]
a, b = [id for id in topic['replicas'] if id != topic['leader']]
large = batch(180)
c.pause(a)
c.pause(b)
if not CONTROL:
    bg(c.write, large)
time.sleep(1)
c.reboot(a, b, topic['leader'])
c.start(topic['leader'])
for id in a, b:
    with open(f'{c.dir}/{id}/other', 'wb') as other:
        os.posix_fallocate(other.fileno(), 0, free(id) - (1 << 20))
time.sleep(2)
c.start(a)
c.start(b)
answers = []
taken = lambda: answers.append(c.write(f'm,k=0 v=1 {ms()}')) or answers[-1][0] == 204
if until(taken, 40):
    verdict(False, f'writes are taken again; {free(a) >> 20} and {free(b) >> 20} MiB are free')
seen = f'after 40 s a write gets {str(answers[-1])[:300]}; {a} says: {c.log(a).splitlines()[-1][-200:]}'
for id in a, b:
    os.remove(f'{c.dir}/{id}/other')
verdict(True, f'{seen}; once space is freed by hand, writes are taken: {bool(until(taken, 30))}')
