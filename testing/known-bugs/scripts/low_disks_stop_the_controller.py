"""When log disks run short, writes get 503 and regions flush, which frees the log. The reserve is kept for that.

Other files leave two log disks with three quarters of --disk-reserve free, and a storage node is dead, with 20 MiB of unflushed
writes in the log. Flushing those would give each disk more than two reserves. But the controller keeps its own state in the log,
and its appends are stopped like any others. So no region fails over to the healthy storage node, nothing flushes, and no read or
write is served until space is freed by hand.

--control: the other files leave one and a half reserves.
"""
import atexit, os, shutil, subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict
import ctypes

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mounts below are this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
RESERVE = 8 << 20
c = Cluster(n=(3, 1, 1, 1), opts=dict(l=f'--disk-reserve {RESERVE >> 20}MiB'), start=False)
for id in 'l1', 'l2':
    os.mkdir(f'{c.dir}/{id}')
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=96m', 'tmpfs', f'{c.dir}/{id}'], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/{id}'])
c.up()
t = ms() - 3600_000
for i in range(64):
    assert c.write(''.join(f'm,site=s{s} v={i},text="{"x" * 20_000}" {t + i}\n' for s in range(16)))[0] == 204
c.kill('s1')

free = lambda id: shutil.disk_usage(f'{c.dir}/{id}').free
for id in 'l1', 'l2':
    with open(f'{c.dir}/{id}/other-files', 'wb') as ballast:
        ballast.write(bytes(free(id) - int(RESERVE * (1.5 if CONTROL else .75))))
time.sleep(2)
c.start('s2')

read = until(lambda: c.export('m_v')[0] == 200, 30, .5)
written = until(lambda: c.write('m,site=s0 v=1')[0] == 204, 10, .5)
print('problems:', [problem['what'] for problem in c.get('/admin/problems') or []])
verdict(not (read and written), f'reads served: {bool(read)}; writes served: {bool(written)}; MiB free on l1: {free("l1") >> 20}')
