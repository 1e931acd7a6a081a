"""A restore that is unsure of the erasures stops before it writes anything (K11).

Before an upgrade is finalized, a customer is backed up and erased. The store loses the audit's pages before another backup has seen them.
At level 4 a restore then brought the customer back unasked. --control finalizes first.
"""
import glob, os, time
from lib import DATA, Cluster, ms, release, until, upgrade, verdict

c, backups = Cluster(n=(3, 1, 1, 1), regions=1, bin=release(), start=False), DATA + '/backups'
upgrade(c)
assert until(lambda: c.write(f'meter,customer=jane kwh=1 {ms()}\nmeter,customer=other kwh=2 {ms()}')[0] == 204, 30)
assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0
for customers in ['jane'], range(110):  # The settings list the latest deletes too.
    for customer in customers:
        assert c.delete(f'{{customer="{customer}"}}')[0] == 204
    assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
time.sleep(3)
for page in until(lambda: glob.glob(c.store + '/cluster/audit/*')):
    os.remove(page)
done = c.run('restore', '--from', backups, '--backup', '1', '--match', 'meter_kwh', '--url', c.url())
status, back = c.export('{customer="jane"}')
assert status == 200, back
verdict(bool(back), f'the restore exits with {done[0]}: {done[1][-200:]!r}; the erased customer: {back}')
