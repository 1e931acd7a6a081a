"""A storage node's disk holds only a cache, a failing one is only a miss, and no one machine stops the others.

One storage node's cache disk hangs. The store, the log and the other storage nodes are healthy. The node's flushes wait for the cache, so its
buffer fills and its regions close. It stays ready and keeps them, so every write that has a row for one gets 503, for as long as the
disk hangs. The disk is an ext4 image of the script's own, and hangs by being frozen.

--control: the disk fails every call at once, in place of hanging.
"""
import atexit, os, subprocess, time
from lib import CONTROL, Cluster, bg, ms, verdict
import collections, ctypes, fcntl, struct

FREEZE, THAW, SHUT_DOWN = 0xC0045877, 0xC0045878, 0x8004587D
assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mount below is this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
c = Cluster(n=(3, 3, 1, 1), regions=6, init=['--partition-by', 'site'], opts=dict(s='--write-buffer 16MiB'), start=False)
disk = c.dir + '/s1'
os.mkdir(disk)
subprocess.run(['mkfs.ext4', '-q', disk + '.img', '2G'], check=True, stdout=subprocess.DEVNULL)
subprocess.run(['mount', '-o', 'loop,noatime', disk + '.img', disk], check=True)
atexit.register(subprocess.run, ['umount', '--lazy', disk])


def order(code, argument=0):
    folder = os.open(disk, os.O_RDONLY)
    try:
        assert os.major(os.fstat(folder).st_dev) == 7, 'not a loop device'
        fcntl.ioctl(folder, code, struct.pack('I', argument))
    finally:
        os.close(folder)


c.up()
led = lambda: [r['id'] for r in c.regions() if r['leader'] == 's1']
answers, start = [], ms() - 86400_000


def write(lane):
    for n in range(10 ** 6):
        status, text = c.write('\n'.join(f'event,site=s{s},lane={lane} text="{os.urandom(400).hex()}" {start + n}' for s in range(100)))
        answers.append((time.monotonic(), status, text))
        time.sleep(.15)


for lane in range(4):
    bg(write, lane)
time.sleep(20)
assert led() and {status for _, status, _ in answers} == {204}, (led(), answers[-1])
if CONTROL:
    order(SHUT_DOWN, 1)
else:
    order(FREEZE)
    atexit.register(order, THAW)
failed = time.monotonic()
time.sleep(120)
refused = [at - failed for at, status, _ in answers if status != 204]
late = collections.Counter(status for at, status, _ in answers if at > failed + 90)
print('first refusal after', refused[:1], 's; s1 is ready:', c.ready('s1'), 'and leads', led(), '; last answer:', answers[-1][1:])
print('nodes:', [node for node in c.get('/admin/nodes') if node['id'] == 's1'], 'problems:', c.get('/admin/problems'))
verdict(set(late) != {204}, f'from 90 to 120 s after one cache disk of three failed, writes got {dict(late)}')
