"""A backup is taken while a mistaken retention hides points that are in their grace. The mistake is undone,
the points are then deleted by accident, and `restore --match` is to bring them back."""
from lib import CONTROL, DATA, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
url, backups, old = ['--url', c.url()], DATA + '/backups', ms() - 40 * 86_400_000
assert c.write('\n'.join(f'meter,site=a kwh={i} {old + i * 60000}' for i in range(100)))[0] == 204
before = c.export('meter_kwh')
if not CONTROL:
    assert c.run('retention', '30d', '--yes', *url)[0] == 0
assert c.run('backup', '--to', backups, '--keep', '1', *url)[0] == 0
assert c.run('retention', 'forever', '--yes', *url)[0] == 0
assert c.export('meter_kwh') == before
assert c.delete('meter_kwh')[0] == 204
done = c.run('restore', '--from', backups, '--match', 'meter_kwh', *url)
back = sum(map(len, c.export('meter_kwh')[1].values()))
c.down()

# A whole restore shows that the backup has them.
assert c.run('restore', '--from', backups, '--store', DATA + '/new', '--undo-deletes')[0] == 0
r = Cluster('r', 9600, n=(3, 1, 1, 1), store=DATA + '/new')
assert r.run('retention', 'forever', '--yes', '--url', r.url())[0] == 0
held = sum(map(len, r.export('meter_kwh')[1].values()))
verdict(done[0] == 0 and back < 100, f'a whole restore gives {held} of 100 points, and restore --match {back}: {done}')
