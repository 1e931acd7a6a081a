"""`drain` returns when the node is empty, and is refused without a taker.

The only spare log node has a full disk, and has told the controller so. `drain l1` is accepted all the same, and neither
returns nor says why.

--control: that disk is not full.
"""
import atexit, os, shutil, subprocess, time
from lib import CONTROL, Cluster, verdict
import ctypes

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mount below is this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
c = Cluster(n=(4, 1, 1, 1), opts=dict(c='--replace-log-after 5s', l='--disk-reserve 8MiB'), start=False)
os.mkdir(f'{c.dir}/l4')
subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=64m', 'tmpfs', f'{c.dir}/l4'], check=True)
atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/l4'])
c.up()
if not CONTROL:
    with open(f'{c.dir}/l4/other-files', 'wb') as ballast:
        ballast.write(bytes(shutil.disk_usage(f'{c.dir}/l4').free - (1 << 20)))
assert c.write(''.join(f'm,site=s{s} v=1\n' for s in range(16)))[0] == 204
time.sleep(8)

status, text = c.post('/admin/nodes/l1/drain', timeout=60)
print(c.get('/admin/topics'), 'problems:', c.get('/admin/problems'))
verdict(status not in (200, 409), f'the drain got {status or "no answer in 60 s"}')
