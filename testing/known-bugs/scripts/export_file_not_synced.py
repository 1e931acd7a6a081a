"""`skerry export` names its file only when it is complete, and a short export never looks complete.

`skerry export -o FILE` renames FILE.part and exits 0 without syncing it. If the machine loses power in the next half minute, the name
survives and the content does not. What is left is an empty FILE, which `skerry import` takes with exit 0. Here the points are archived and
then deleted, so they are gone. The disk is an ext4 image of the script's own, with default options, and loses power by being shut down unflushed.

--control: the operator runs `sync` after the export.
"""
import atexit, os, subprocess, time
from lib import CONTROL, Cluster, DATA, ms, verdict
import ctypes, fcntl, struct

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mount below is this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
disk, image = DATA + '/archive', DATA + '/archive.img'
os.mkdir(disk)
subprocess.run(['mkfs.ext4', '-q', image, '256M'], check=True, stdout=subprocess.DEVNULL)
mount = lambda: subprocess.run(['mount', '-o', 'loop', image, disk], check=True)
mount()
atexit.register(subprocess.run, ['umount', '--lazy', disk])


def lose_power():
    folder = os.open(disk, os.O_RDONLY)
    assert os.major(os.fstat(folder).st_dev) == 7, 'not a loop device'
    fcntl.ioctl(folder, 0x8004587D, struct.pack('I', 2))  # shut down, and flush nothing
    os.close(folder)
    subprocess.run(['umount', disk], check=True)
    mount()


c = Cluster(n=(3, 1, 1, 1))
t = ms() - 86400_000
assert c.write('\n'.join(f'meter,site=s{s} kwh={i} {t + 1000 * i}' for s in range(20) for i in range(1000)))[0] == 204
file = disk + '/meters.jsonl'
done = c.run('export', '--url', c.url(), '--match', 'meter_kwh', '-o', file)
assert done[0] == 0, done
whole = open(file, 'rb').read()
assert whole.count(b'\n') >= 20
if CONTROL:
    subprocess.run(['sync', '-f', disk], check=True)
assert c.delete('meter_kwh')[0] == 204
time.sleep(8)  # ext4 commits names every 5 s, and writes data after 30 s
lose_power()

if not os.path.exists(file):
    verdict(True, 'the export exited 0, and 8 s later a power loss left no file')
left = open(file, 'rb').read()
imported = c.run('import', '--url', c.url(), file)
points = sum(map(len, c.export('meter_kwh')[1].values()))
verdict(left != whole, f'the export exited 0 with {len(whole)} bytes; after the power loss its file has {len(left)}; import gave {imported}; {points} of 20000 points are back')
