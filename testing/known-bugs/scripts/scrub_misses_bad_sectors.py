"""A topic survives one corrupt disk at a time, since each node checks its files continually and fetches what is damaged.

The check reads through the page cache. One entry's sector goes bad on each log disk in turn, with time for several passes between, and
no node notices. After the machines restart, the entry is lost. Each disk is an ext4 image of the script's own, changed from below.
--control evicts the files from the page cache after each fault.
"""
import atexit, os, subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict
import ctypes, glob, mmap

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mounts below are this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(l='--topic-budget 8MiB --disk-reserve 4MiB'), start=False)
logs, LOCKED = ['l1', 'l2', 'l3'], 0x2000
for id in logs:
    os.mkdir(disk := f'{c.dir}/{id}')
    subprocess.run(['mkfs.ext4', '-q', '-b', '4096', disk + '.img', '96M'], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(['mount', '-o', 'loop', disk + '.img', disk], check=True)
    atexit.register(subprocess.run, ['umount', '--lazy', disk])
c.up()
now = ms()
assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
for part in range(30):
    assert c.write(f'filler v="{os.urandom(40_000).hex()}" {now + part}')[0] == 204
time.sleep(2)
files = lambda id: [open(path, 'rb') for path in glob.glob(f'{c.dir}/{id}/data/*') if os.path.getsize(path)]


def evict(id):
    for file in files(id):
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


# As on machines with memory to spare, whatever else runs on this one.
cached = [] if CONTROL else [mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | LOCKED, mmap.PROT_READ) for id in logs for file in files(id)]
for id in logs:
    subprocess.run(['sync', '-f', f'{c.dir}/{id}'], check=True)
    with open(f'{c.dir}/{id}.img', 'r+b') as image, mmap.mmap(image.fileno(), 0) as sectors:
        assert sectors.find(b'DAMAGE-HERE') >= 0
        while (at := sectors.find(b'DAMAGE-HERE')) >= 0:
            sectors[at + 6] = ord('_')
    if CONTROL:
        evict(id)
    time.sleep(6)
    assert until(lambda: c.ready(id))
noticed = [id for id in logs if 'damage' in c.log(id)]
c.down()
for mapping in cached:
    mapping.close()
for id in logs:
    evict(id)
for id in c.ids:
    c.start(id)
answer = until(lambda: any('every replica lacks' in c.log(id) for id in logs) and 'every replica lacks it' or (found := c.export('text_v'))[0] == 200 and found)
assert answer
verdict(answer != (200, {'__name__=text_v': {now: 'DAMAGE-HERE'}}), f'the damage was noticed by {noticed}; of the acknowledged point after a restart: {answer}')
