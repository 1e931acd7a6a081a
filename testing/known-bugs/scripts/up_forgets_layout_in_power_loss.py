"""After a power loss of every node the cluster returns unaided, and `up` reopens its data with the store and counts that it remembers.

`up` writes layout.properties without syncing it. The machine loses power within half a minute of the first start, after an acknowledged write.
The file comes back empty, so `skerry up --dir DIR` starts three of the five log nodes. It never gets ready, and the write cannot be read.
The disk is an ext4 image of the script's own, with default options, and loses power by being shut down unflushed.

--control: the operator runs `sync` before the power goes.
"""
import atexit, os, signal, subprocess
from lib import BIN, CONTROL, DATA, q, req, spawn, until, verdict
import ctypes, fcntl, struct

assert ctypes.CDLL(None).unshare(0x20000) == 0  # the mount below is this script's own
subprocess.run(['mount', '--make-rprivate', '/'], check=True)
disk, image, PORT = DATA + '/disk', DATA + '/disk.img', 9400
os.mkdir(disk)
subprocess.run(['mkfs.ext4', '-q', image, '4G'], check=True, stdout=subprocess.DEVNULL)
mount = lambda: subprocess.run(['mount', '-o', 'loop', image, disk], check=True)
mount()
atexit.register(subprocess.run, ['umount', '--lazy', disk])


def up(log, seconds, *options):
    process = spawn([BIN, 'up', '--dir', disk + '/data', '--port', str(PORT), '--small', *options], f'{DATA}/{log}')
    ready = lambda: 'ready http' in open(f'{DATA}/{log}').read()
    until(lambda: ready() or process.poll() is not None, seconds)
    return process, ready()


first, ready = up('first', 90, *'--log 5 --topics 5 --regions 10 --storage 1 --controllers 1'.split())
assert ready, open(DATA + '/first').read()
assert req(PORT, 'POST', '/write', '\n'.join(f'm,site=s{s} v=1' for s in range(100)))[0] == 204
if CONTROL:
    subprocess.run(['sync', '-f', disk], check=True)

os.killpg(first.pid, signal.SIGSTOP)
folder = os.open(disk, os.O_RDONLY)
assert os.major(os.fstat(folder).st_dev) == 7, 'not a loop device'
fcntl.ioctl(folder, 0x8004587D, struct.pack('I', 2))  # shut down, and flush nothing
os.close(folder)
os.killpg(first.pid, signal.SIGKILL)
assert until(lambda: subprocess.run(['umount', disk], capture_output=True).returncode == 0, 20)
mount()
print('files of `up`:', {entry.name: entry.stat().st_size for entry in os.scandir(disk + '/data') if entry.is_file()})

_, ready = up('second', 75)
status, text = req(PORT, 'GET', '/api/v1/export?' + q(match='m_v'))
verdict(not ready or status != 200 or len(text.splitlines()) != 100,
        f'the second `up` said {open(DATA + "/second").read().splitlines()[-1:]}; the export got {status}, {len(text.splitlines()) if status == 200 else text[:300]}')
