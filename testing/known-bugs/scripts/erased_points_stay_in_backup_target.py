"""What an interrupted backup had copied stays in the target for good, erased points included.

Promised (docs/backup.md): "--keep N then deletes all but the latest N. ... So erased points leave the target only with the
last backup that holds them." An interrupted backup may simply be run again.

What happens: a backup is interrupted after it has copied some files. A customer is erased, which rewrites those files
in the cluster. No catalog ever lists the copies, and --keep deletes only what a dropped catalog listed. So after any
number of backups with --keep 1, the target still has the customer's labels and points, and nothing says so.

--control lets the first backup finish.
"""
import os, threading, time
from lib import BIN, CONTROL, Cluster, DATA, ms, spawn, verdict

c = Cluster(s3=True)
backups = DATA + '/backups'
backup = ['backup', '--url', c.url(), '--to', backups, '--keep', '1']
assert c.write('\n'.join(f'm,customer=c{i} v=1 {ms()}' for i in range(40)) + f'\nm,customer=forget-me v=1 {ms()}')[0] == 204


def holding():
    paths = [os.path.join(folder, name) for folder, _, names in os.walk(backups) for name in names]
    return [path[len(backups) + 1:] for path in paths if b'forget-me' in open(path, 'rb').read()]


if CONTROL:
    assert c.run(*backup)[0] == 0
else:
    # The store is slow at the backup's last step, and the operator presses Ctrl-C.
    waiting = threading.Event()
    c.proxy.rule = lambda method, path: (waiting.set(), time.sleep(3))[1] if 'cluster%2Faudit' in path else None
    first = spawn([BIN, *backup], DATA + '/first.log')
    assert waiting.wait(60)
    first.terminate()
    first.wait()
    c.proxy.rule = lambda method, path: None
assert holding()

assert c.delete('{customer="forget-me"}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
for _ in range(3):
    done = c.run(*backup)
    assert done[0] == 0, done
print(c.run('backup', '--to', backups, '--list')[1])
verdict(bool(holding()), f'after the erasure and three backups with --keep 1, the target has the customer in {holding()}')
