"""What is left of a log disk is spent last on checkpoints, which free the log (L6).

Other files fill both followers' disks to 1 MiB while their nodes restart. At level 4 a start copied the last entries, of 500 KB each, though they
were committed. A flush would free 20 MB.
--control finalizes first.
"""
import os, sys
if not os.environ.get('OWN_MOUNTS'):
    os.execvpe('unshare', ['unshare', '--mount', sys.executable, '-u', *sys.argv], {**os.environ, 'OWN_MOUNTS': '1'})
import atexit, shutil, subprocess, time
from lib import Cluster, ms, release, until, upgrade, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(l='--disk-reserve 4MiB', c='--balance off'), bin=release(), start=False)
for id in 'l1', 'l2', 'l3':
    os.mkdir(f'{c.dir}/{id}')
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=96m', 'log', f'{c.dir}/{id}'], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/{id}'])
upgrade(c)
batch = lambda rows: ''.join(f'm,k={k} v="{os.urandom(5000).hex()}" {ms()}\n' for k in range(rows))
free = lambda id: shutil.disk_usage(f'{c.dir}/{id}').free
for _ in range(40):
    assert c.write(batch(50))[0] == 204
time.sleep(2)
topic = c.get('/admin/topics')[0]
a, b = [id for id in topic['replicas'] if id != topic['leader']]
c.kill(a, b)
for id in a, b:
    with open(f'{c.dir}/{id}/other', 'wb') as other:
        os.posix_fallocate(other.fileno(), 0, free(id) - (1 << 20))
time.sleep(2)
c.start(a)
c.start(b)
answers = []
taken = lambda: answers.append(c.write(f'm,k=0 v=1 {ms()}')) or answers[-1][0] == 204
if until(taken, 20):
    verdict(False, f'writes are taken again; {free(a) >> 20} and {free(b) >> 20} MiB are free')
seen = f'after 20 s a write gets {str(answers[-1])[:300]}; {a} says: {c.log(a).splitlines()[-1][-200:]}'
for id in a, b:
    os.remove(f'{c.dir}/{id}/other')
verdict(True, f'{seen}; once space is freed by hand, writes are taken: {bool(until(taken, 30))}')
