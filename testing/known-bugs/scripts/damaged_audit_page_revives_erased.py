"""A restore that is unsure of the erasures stops before it writes anything (K10, K11).

A customer is backed up and then erased. One byte of that erasure's audit page is damaged before the next backup, which fails and says to delete the page.
The operator does so. The restore then needs nothing, and brings the customer back.
--control damages nothing.
"""
import glob, os
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c, backups = Cluster(n=(3, 1, 1, 1), regions=1), DATA + '/backups'
back_up = lambda: c.run('backup', '--url', c.url(), '--to', backups)
assert until(lambda: c.write(f'meter,customer=jane kwh=1 {ms()}\nmeter,customer=other kwh=2 {ms()}')[0] == 204, 30)
assert back_up()[0] == 0
assert c.delete('{customer="jane"}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
if not CONTROL:
    page = max(glob.glob(c.store + '/cluster/audit/*'), key=os.path.getmtime)
    content = bytearray(open(page, 'rb').read())
    content[len(content) // 2] ^= 1
    open(page, 'wb').write(content)
    failed = back_up()
    print(failed)
    assert failed[0] != 0
    os.remove(page)
assert back_up()[0] == 0
done = c.run('restore', '--from', backups, '--backup', '1', '--match', 'meter_kwh', '--url', c.url())
back = c.export('{customer="jane"}')[1]
verdict(bool(back), f'the restore gave {done}; the erased customer: {back}; the cluster lists {c.get("/admin/deletes")}')
