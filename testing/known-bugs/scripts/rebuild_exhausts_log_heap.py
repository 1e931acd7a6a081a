"""A log node with a lost disk restarts on an empty directory and catches up, and every queue is bounded in bytes.

Sixty legal backfills of 12 MB, sent one at a time, lie unflushed in a log of 12 topics. One log node, with `--small`, restarts on an empty disk that writes more slowly than its
peers send. It keeps all that it has fetched in memory until it is written, runs out of heap, and exits. The disk is an ext4 image of the script's own, and is
slowed by being frozen for 0.9 s of each second.

--control: the same lines in requests of 240 KB, on the same slow disk.
"""
import atexit, os, shutil, subprocess, threading, time
from lib import CONTROL, Cluster, bg, ms, req, until, verdict
import ctypes, fcntl, struct

FREEZE, THAW, SITES, LINES = 0xC0045877, 0xC0045878, 60, 200
assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mount below is this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
c = Cluster(n=(3, 1, 1, 1), regions=240, init=['--partition-by', 'site', '--topics', '12'], opts=dict(s='--write-buffer 3GiB'))
t, each = ms() - 86400_000, 4 if CONTROL else LINES
for site in range(SITES):
    lines = [b'event,site=s%d text="%s" %d\n' % (site, b'x' * 60_000, t + i) for i in range(LINES)]
    for first in range(0, LINES, each):
        assert until(lambda: c.write(b''.join(lines[first:first + each]))[0] == 204, 30)
assert all(map(c.alive, c.ids)) and sum(topic['retained_bytes'] for topic in c.get('/admin/topics')) > 600e6

c.kill('l3')
disk = c.dir + '/l3'
shutil.rmtree(disk)
os.mkdir(disk)
subprocess.run(['mkfs.ext4', '-q', disk + '.img', '4G'], check=True, stdout=subprocess.DEVNULL)
subprocess.run(['mount', '-o', 'loop,noatime', disk + '.img', disk], check=True)
atexit.register(subprocess.run, ['umount', '--lazy', disk])
folder, over = os.open(disk, os.O_RDONLY), threading.Event()
assert os.major(os.fstat(folder).st_dev) == 7, 'not a loop device'


def slow_down():
    while not over.wait(.1):
        fcntl.ioctl(folder, FREEZE, struct.pack('I', 0))
        time.sleep(.9)
        fcntl.ioctl(folder, THAW, struct.pack('I', 0))


slowing = bg(slow_down)
atexit.register(lambda: (over.set(), slowing.join()))
c.start('l3')
began = time.monotonic()
until(lambda: c.ready('l3') or not c.alive('l3'), 100, .5)
if c.alive('l3'):
    fetched = [float(line.split()[-1]) for line in req(c.http('l3'), 'GET', '/metrics')[1].splitlines() if line.startswith('skerry_log_fetched_bytes_total')]
    assert sum(fetched) > 100e6, 'the rebuild did not get under way'
verdict(not c.alive('l3'), f'after {time.monotonic() - began:.0f} s l3 is ready: {c.ready("l3")}; exit code {c.p["l3"].returncode}; it last logged: {c.log("l3").splitlines()[-1]}')
