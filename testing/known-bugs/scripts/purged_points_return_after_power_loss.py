"""Once a delete is `purged`, no node's disk has its points or labels, and power losses are tolerated.

Nodes report their disks wiped without syncing the deletions. A storage node loses power just after `--purge` has succeeded, and its cached
files are back. No later purge looks for them. Its disk is an ext4 image of the script's own, with default options, and loses power by being
shut down unflushed. The control syncs the disk first.
"""
import atexit, os, subprocess, time
from lib import CONTROL, Cluster, ms, verdict
import ctypes, fcntl, struct

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mounts below are this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
NODES, LABEL = ['s1', 'l1'], 'Zq7xKw93Lm2Vb8Rt'
c = Cluster(n=(3, 1, 1, 1), start=False)
disk = lambda id: f'{c.dir}/{id}'
mount = lambda id: subprocess.run(['mount', '-o', 'loop', disk(id) + '.img', disk(id)], check=True)
sync = lambda id: subprocess.run(['sync', '-f', disk(id)], check=True)
for id in NODES:
    os.mkdir(disk(id))
    subprocess.run(['mkfs.ext4', '-q', disk(id) + '.img', '4G'], check=True, stdout=subprocess.DEVNULL)
    mount(id)
    atexit.register(subprocess.run, ['umount', '--lazy', disk(id)])


def lose_power(id):
    folder = os.open(disk(id), os.O_RDONLY)
    assert os.major(os.fstat(folder).st_dev) == 7, 'not a loop device'
    fcntl.ioctl(folder, 0x8004587D, struct.pack('I', 2))  # shut down, and flush nothing
    os.close(folder)
    c.kill(id)
    subprocess.run(['umount', disk(id)], check=True)
    mount(id)


def traces():
    return subprocess.run(['grep', '-rl', LABEL, *NODES], cwd=c.dir, capture_output=True, text=True).stdout.split()


c.up()
assert c.write(f'meter,customer={LABEL} kwh=1 {ms()}')[0] == 204
assert c.post('/admin/flush')[0] == 200 and c.export('meter_kwh')[1]
assert c.delete(f'{{customer="{LABEL}"}}')[0] == 204
for id in NODES:
    sync(id)  # as the kernel does within 30 s
print('before the purge:', traces())
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
assert not traces()
for id in NODES:
    CONTROL and sync(id)
    lose_power(id)
print('after the power loss:', traces())
c.up()
time.sleep(int(os.environ.get('WAIT', 10)))
again = c.post('/api/v1/admin/tsdb/clean_tombstones')[0]
state = c.get('/admin/deletes')[0]['state']
verdict(traces(), f'the delete is {state}, a second purge got {again}, and the label is in {traces()}')
