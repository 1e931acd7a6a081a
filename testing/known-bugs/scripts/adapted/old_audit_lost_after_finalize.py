"""A restore that is unsure of the erasures stops before it writes anything (K11).

Under 0.7.0 a customer is backed up and erased. After two upgrades the store loses that erasure's page of the audit, which no backup has seen.
--control begins on 0.8.0.
"""
import glob, os
from lib import BIN, DATA, Cluster, ms, pass_through, release, release_0_7, release_0_8, until, verdict

c, backups = Cluster(n=(3, 1, 1, 1), regions=1, bin=release_0_7()), DATA + '/backups'
assert until(lambda: c.write(f'meter,customer=jane kwh=1 {ms()}\nmeter,customer=other kwh=2 {ms()}')[0] == 204, 30)
assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0
for customers in ['jane'], range(110):  # The settings list the latest deletes too.
    for customer in customers:
        assert c.delete(f'{{customer="{customer}"}}')[0] == 204
    assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
pass_through(c, release_0_8(), release(), BIN)
page = min(glob.glob(c.store + '/cluster/audit/*'))
os.remove(page)
done = c.run('restore', '--from', backups, '--backup', '1', '--match', 'meter_kwh', '--url', c.url())
status, back = c.export('{customer="jane"}')
assert status == 200, back
verdict(bool(back) or os.path.basename(page) not in done[1], f'the restore exits with {done[0]}: {done[1][-200:]!r}; the erased customer: {back}')
