"""A snapshot that is older than the latest backup passes for its cluster if it runs under the original's path, as it may on another machine.

Promised (P7; docs/backup.md: backup): `backup` refuses a target that holds another cluster's backups, "and so is a copy".
Happens: the cluster is frozen for a moment and copied whole, as a snapshot of its volume does, so its log nodes make no new start. It goes on, takes a
point and is backed up. The copy is then started in its place and backed up with the same `--to` and `--keep 1`, which deletes the only backup of that point.
In the control the original is stopped for the copy.
"""
import os, shutil
from lib import CONTROL, DATA, Cluster, ms, until, verdict

backups = DATA + '/backups'
back_up = lambda cluster: cluster.run('backup', '--url', cluster.url(), '--to', backups, '--keep', '1')
original = Cluster('original', n=(3, 1, 1, 1), regions=1)
assert original.write(f'meter,at=before kwh=1 {ms()}')[0] == 204
assert back_up(original)[0] == 0
if CONTROL:
    original.down()
for id in filter(original.alive, original.ids):
    original.pause(id)
    os.waitpid(original.p[id].pid, os.WUNTRACED)
shutil.copytree(original.dir, DATA + '/snapshot')
for id in original.ids:
    original.resume(id)
original.up()
assert until(lambda: original.write(f'meter,at=after kwh=2 {ms()}')[0] == 204)
assert back_up(original)[0] == 0
original.down()
os.rename(original.dir, DATA + '/away')
os.rename(DATA + '/snapshot', original.dir)
copy = original
copy.up()
for _ in range(3):
    assert until(lambda: copy.write(f'trial v=1 {ms()}')[0] == 204)
    assert copy.post('/admin/flush')[0] == 200
of_copy = back_up(copy)
listed = copy.run('backup', '--to', backups, '--list')[1]
verdict(of_copy[0] == 0, f"the copy's backup gave {of_copy}; the target then listed {listed!r}")
