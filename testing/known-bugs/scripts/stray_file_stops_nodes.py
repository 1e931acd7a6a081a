"""A stray file in some folders of the store keeps every node from starting, or every backup from restoring.

Promised (docs/deploying.md, Object store): "Stray files in a store are ignored."

What happens: only names with a leading dot or an odd character are ignored. LevelStore and AuditLog take any other
object in their folders for their own. With a Thumbs.db in each folder:
  formats/levels/  no node starts: "skerry-level is damaged", with no file named
  formats/nodes/   `skerry upgrade` gets 503
  cluster/audit/   `backup` copies it and exits 0, and then no backup in the target restores, the earlier ones included

--control calls the files .DS_Store.
"""
import os
from lib import CONTROL, Cluster, DATA, ms, until, verdict

c = Cluster()
backups = DATA + '/backups'
assert c.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
assert c.delete('{meter="m7"}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0


def litter(folders):
    for folder in folders:
        with open(folder + ('/.DS_Store' if CONTROL else '/Thumbs.db'), 'w') as stray:
            stray.write('not of Skerry')


faults = []


def attempt(*words):
    code, text = c.run(*words)
    if code != 0:
        faults.append(f'{words[0]}: {text}')


litter([c.store + '/cluster/audit', c.store + '/formats/nodes'])
attempt('upgrade', '--url', c.url())
attempt('backup', '--url', c.url(), '--to', backups)
attempt('restore', '--from', backups, '--backup', '1', '--store', DATA + '/restored')

litter([folder for folder, _, _ in os.walk(c.store)])
c.down()
for id in c.ids:
    c.start(id)
assert until(lambda: all(map(c.ready, c.ids)) or not any(map(c.alive, c.ids)), 90)
if dead := [id for id in c.ids if not c.alive(id)]:
    faults.append(f'{dead} do not start: {c.log(dead[0]).strip().splitlines()[-1]}')
verdict(bool(faults), '; '.join(faults) or 'the stray files are ignored')
