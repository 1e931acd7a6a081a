"""B4 (P4), L6: when the log's disks fill, writes get 503 and leave no trace.

The store is down, so nothing can be flushed. Three gateways admit more between them than a log disk's reserve holds, and those writes end in
doubt, with 504. Buffers and reserve are a 32nd of their defaults. --control sends one request at a time.
"""
import atexit, os, shutil, subprocess, time
from lib import CONTROL, Cluster, bg, ms, verdict
import collections, ctypes

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mounts below are this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
c = Cluster(n=(3, 1, 1, 3), regions=16, s3=True, opts=dict(l='--disk-reserve 8MiB', g='--gateway-buffer 16MiB', s='--write-buffer 1GiB', c='--balance off'), start=False)
for id in 'l1', 'l2', 'l3':
    os.mkdir(f'{c.dir}/{id}')
    subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=48m', 'log', f'{c.dir}/{id}'], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/{id}'])
c.up()
c.proxy.rule = lambda method, path: 503
body = lambda: '\n'.join(f'm,k={k} v="{os.urandom(2000).hex()}" {ms()}' for k in range(50))
while shutil.disk_usage(c.dir + '/l1').free > 19 << 20:
    assert c.write(body())[0] == 204
statuses = []


def send(g):
    while (status := c.write(body(), g)[0]) == 204:
        statuses.append(status)
    statuses.append(status)


c.pause('s1')  # for a moment, so that the senders begin together however busy this machine is
senders = [bg(send, f'g{1 + n % 3}') for n in range(1 if CONTROL else 120)]
time.sleep(.6)
c.resume('s1')
for sender in senders:
    sender.join()
verdict(504 in statuses, f'as the disks filled, writes got {dict(collections.Counter(statuses))}')
