"""A dead log node's replicas are rebuilt on a spare, and a full disk is a tolerated fault.

There are two spare log nodes, and the disk of one is full. When l3 dies, the controller picks that one, and waits for it for
good. The healthy spare is never used, and the topic stays at two copies.

--second: l2 then dies too. The full spare is made a voter, and writes get 503.
--control: that disk is not full.
"""
import atexit, os, shutil, subprocess, sys, time
from lib import CONTROL, Cluster, until, verdict
import ctypes

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mount below is this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
c = Cluster(n=(5, 1, 1, 1), opts=dict(c='--replace-log-after 5s', l='--disk-reserve 8MiB'), start=False)
os.mkdir(f'{c.dir}/l4')
subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=64m', 'tmpfs', f'{c.dir}/l4'], check=True)
atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/l4'])
c.ids.remove('l5')
c.up()
c.ids.append('l5')
c.up()
if not CONTROL:
    with open(f'{c.dir}/l4/other-files', 'wb') as ballast:
        ballast.write(bytes(shutil.disk_usage(f'{c.dir}/l4').free - (1 << 20)))
assert c.write(''.join(f'm,site=s{s} v=1\n' for s in range(16)))[0] == 204
time.sleep(2)

c.kill('l3')
topic = lambda: (c.get('/admin/topics') or [{}])[0]
rebuilt = until(lambda: len(set(topic().get('in_sync', [])) - {'l3'}) == 3, 45, .5)
print(topic(), c.get('/admin/problems'))
if '--second' in sys.argv:
    c.kill('l2')
    print('after a second death, a write gets', [c.write('m,site=s0 v=2')[0] for _ in range(3)], topic())
verdict(not rebuilt, f'45 s after the death of l3 the topic has {"three" if rebuilt else "two"} copies')
