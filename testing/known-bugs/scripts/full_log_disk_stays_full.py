"""Log disks that other files fill are never freed if they hold small entries. No process fails.

Promised (P6; docs/log.md: Full disks): under two reserves every region is asked to flush, which frees the log, and writes go on.
Happens: the log holds 20 MB of entries under 1 KiB when other files leave 6 MiB, a reserve and a half, on each disk. Closing the open segment
first writes those entries again, by region. That file does not fit, so the segment is never deleted, and all writes get 503 until an operator makes room.
The control does the same on smaller disks, on which nothing is regrouped.
"""
import os, sys
if not os.environ.get('OWN_MOUNTS'):
    os.execvpe('unshare', ['unshare', '--mount', sys.executable, '-u', *sys.argv], {**os.environ, 'OWN_MOUNTS': '1'})
import atexit, itertools, shutil, subprocess
from lib import CONTROL, Cluster, bg, ms, until, verdict

LOGS = 'l1', 'l2', 'l3'
c = Cluster(n=(3, 1, 1, 1), regions=16, opts=dict(l='--disk-reserve 4MiB', c='--balance off'), start=False)
for id in LOGS:
    os.mkdir(f'{c.dir}/{id}')
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=200m' if CONTROL else 'size=1g', 'log', f'{c.dir}/{id}'], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/{id}'])
c.up()
free = lambda id: shutil.disk_usage(f'{c.dir}/{id}').free
times, sent = itertools.count(ms() - 600_000), []


def send():
    while sum(sent) < 20 << 20:
        at = next(times)
        body = ''.join(f'm,k={k} v="{os.urandom(100).hex()}" {at}\n' for k in range(32))
        assert c.write(body)[0] == 204
        sent.append(len(body))


for sender in [bg(send) for _ in range(4)]:
    sender.join()
for id in LOGS:
    with open(f'{c.dir}/{id}/other', 'wb') as other:
        os.posix_fallocate(other.fileno(), 0, free(id) - (6 << 20))
answers = []
taken = lambda: answers.append(c.write(f'm,k=0 v=1 {ms()}')) or answers[-1][0] == 204
if until(lambda: sum(free(id) > 8 << 20 for id in LOGS) >= 2, 40) and until(taken, 30):
    verdict(False, f'writes are taken again, with {[free(id) >> 20 for id in LOGS]} MiB free')
assert not taken()
seen = f'after 40 s a write gets {str(answers[-1])[:200]}; MiB free: {[free(id) >> 20 for id in LOGS]}; l1 says: {c.log("l1").splitlines()[-1][-160:]}'
seen += f'; the problems are {c.get("/admin/problems")}'
for id in LOGS:
    os.remove(f'{c.dir}/{id}/other')
verdict(True, f'{seen}; once space is freed by hand, writes are taken: {bool(until(taken, 30))}')
