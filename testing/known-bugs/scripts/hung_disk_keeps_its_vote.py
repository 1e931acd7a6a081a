"""If two of a topic's log nodes fail over 5 s apart, a spare stands in within seconds (docs/promises.md: What costs time).

One log node's disk hangs, while its process lives. It syncs nothing more, but it answers heartbeats, so it is never demoted or
replaced, and its /ready stays 200. Much later a second log node dies. The topic then commits nothing, for as long as the disk hangs,
beside an idle spare. The disk is an ext4 image of the script's own, and hangs by being frozen.

--control: the first node hangs whole (SIGSTOP), which is the worse fault.
--read-only: in place of hanging, the disk fails every write.
"""
import atexit, os, subprocess, sys, time
from lib import CONTROL, Cluster, bg, ms, until, verdict
import ctypes, fcntl, struct

FREEZE, THAW, SHUT_DOWN = 0xC0045877, 0xC0045878, 0x8004587D
assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mounts below are this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
c = Cluster(n=(4, 1, 1, 1), init=['--topics', '1'], opts=dict(c='--replace-log-after 10s'), start=False)


def order(id, code, argument=0):
    folder = os.open(f'{c.dir}/{id}', os.O_RDONLY)
    try:
        assert os.major(os.fstat(folder).st_dev) == 7, 'not a loop device'
        fcntl.ioctl(folder, code, struct.pack('I', argument))
    finally:
        os.close(folder)


for id in 'l1', 'l2', 'l3':
    os.mkdir(f'{c.dir}/{id}')
    subprocess.run(['mkfs.ext4', '-q', f'{c.dir}/{id}.img', '2G'], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(['mount', '-o', 'loop,noatime', f'{c.dir}/{id}.img', f'{c.dir}/{id}'], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', f'{c.dir}/{id}'])
c.up()
written = []


def write():
    while True:
        if c.write(f'm v=1 {ms()}')[0] == 204:
            written.append(time.monotonic())
        time.sleep(.05)


bg(write)
topic = lambda: (c.get('/admin/topics') or [{}])[0]
assert until(lambda: written and len(topic()['in_sync']) == 3), topic()
leader = topic()['leader']
first, second = [id for id in ('l1', 'l2', 'l3') if id != leader]
if CONTROL:
    c.pause(first)
elif '--read-only' in sys.argv:
    order(first, SHUT_DOWN, 1)
else:
    order(first, FREEZE)
    atexit.register(order, first, THAW)
time.sleep(40)
assert time.monotonic() - written[-1] < 2, 'one failed log node must not stop writes'
print(f'40 s after {first} failed: ready {c.ready(first)}; topic {topic()}; problems {c.get("/admin/problems")}')

c.kill(second)
killed = time.monotonic()
resumed = until(lambda: written[-1] > killed + 1, 60)
print('at the end:', c.write(f'm v=1 {ms()}'), c.get('/admin/problems'))
verdict(not resumed, f'{second} died 40 s after {first} failed, with l4 spare; ' +
        (f'writes resumed within {min(t for t in written if t > killed + 1) - killed:.0f} s' if resumed else 'no write was acknowledged in the next 60 s'))
