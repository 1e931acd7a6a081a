"""A restore leaves out only erasures made since its backup, and undoes any other delete (docs/backup.md: Erasures).

The restore looks in the audit for deletes of the backed-up cluster that await their purge and have left its list. It looks in the
receiver's audit too, and takes any delete there whose id falls in that gap. So a plain delete on a second cluster, never purged,
is applied to the first one's backup, in the regions that its own delete did not reach. The command restores a part, names no delete, and exits 0.
The control leaves out production's own delete, of another site, so that there is no gap.
"""
from lib import CONTROL, Cluster, DATA, ms, verdict

production, staging = Cluster('production', n=(3, 1, 1, 1), regions=8, init=['--partition-by', 'site']), Cluster('staging', port=9500, n=(3, 1, 1, 1), regions=2)
now = ms()
assert production.write('\n'.join(f'meter,site={site},id={i} kwh=1 {now}' for site in 'ab' for i in range(20)))[0] == 204
assert production.post('/admin/flush')[0] == 200
assert staging.delete('{site="a"}')[0] == 204
if not CONTROL:
    assert production.delete('{site="closed"}')[0] == 204
done = production.run('backup', '--url', production.url(), '--to', DATA + '/backups')
assert done[0] == 0, done
assert [line['action'] for line in staging.get('/admin/deletes/audit')] == ['delete']

code, output = production.run('restore', '--from', DATA + '/backups', '--match', 'meter_kwh', '--url', staging.url())
wanted, got = production.export('meter_kwh'), staging.export('meter_kwh')
assert wanted[0] == got[0] == 200 and len(wanted[1]) == 40, (wanted, got)
verdict(got != wanted, f'the backup has 40 series, and {len(got[1])} arrived. The command exited with {code}: {output}')
