"""A backup leaves out a region whose manifest the store has lost, exits 0, and --keep deletes its last good copy.

Promised (docs/backup.md): a backup "holds every write acknowledged before it began", and a damaged source fails the
command, which names it. For a store that loses objects, a backup is the only other copy (docs/promises.md).

What happens: one region's manifest vanishes from the store, as under a lifecycle rule or a slip of the hand. The cluster
still serves every point. `backup` takes the region for one that never flushed, though the backup before has its manifest,
its data files are in the store, and the log has its checkpoint. It prints "4 of 4 regions", --keep prunes the
region's files from the target, --verify says "whole", and a restore gives a cluster that silently lacks the region.

--control loses a data file of the region in its place. The backup then keeps its own good copy.
"""
import os
from lib import CONTROL, Cluster, DATA, ms, verdict
import glob

c = Cluster()
backups = DATA + '/backups'
assert c.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
assert c.run('backup', '--url', c.url(), '--to', backups, '--keep', '1')[0] == 0

lost = glob.glob(c.store + ('/regions/1/*.data' if CONTROL else '/manifests/0/1/*.manifest'))
assert lost
for path in lost:
    os.remove(path)
print('the cluster serves', len(c.export('m_v')[1]), 'series')
print(c.run('backup', '--url', c.url(), '--to', backups, '--keep', '1'))
print(c.run('backup', '--to', backups, '--verify'))
c.down()

done = c.run('restore', '--from', backups, '--store', DATA + '/restored')
assert done[0] == 0, done
status, found = Cluster('new', 9600, store=DATA + '/restored').export('m_v')
assert status == 200, found
verdict(len(found) != 40, f'the latest backup restores {len(found)} of 40 series')
