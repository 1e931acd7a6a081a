"""A series that `restore --match` brought back before the finalize is not overwritten by a second spelling after it.

Promised (docs/writing.md): two spellings of one name never overwrite each other.
The series is deleted and restored on the new release, at the previous release's format level. The control finalizes before the restore.
"""
from lib import BIN, CONTROL, DATA, Cluster, ms, release, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release(), start=False)
c.bin = BIN
c.up()
now = ms()


def run(*words):
    done = c.run(*words, '--url', c.url())
    assert done[0] == 0, done


assert c.write(f'grid_power,site=a max=1 {now}')[0] == 204
run('backup', '--to', DATA + '/backups')
assert c.delete('grid_power_max')[0] == 204
if CONTROL:
    run('upgrade', '--finalize')
run('restore', '--from', DATA + '/backups', '--match', 'grid_power_max')
run('upgrade', '--finalize')
assert c.write(f'grid,site=a power_max=2 {now}')[0] == 204
shown = {key: points[now] for key, points in c.export('{site="a"}')[1].items()}
verdict(sorted(shown.values()) != [1, 2], f'1 was restored and 2 written in the other spelling: {shown}')
