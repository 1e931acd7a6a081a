"""A purge removes deleted points from the store and every disk, "with the labels of series that have no points left" (D11).

Under 0.6.0 a pair sends a customer's readings, b 2 s after a, and exactly the range that an export shows is deleted. No read shows the series any more.
The cluster is upgraded before that delete's purge. The purge succeeds and the delete is `purged`, but the customer's name stays in the store,
and is still listed. --control purges before the upgrade.
"""
import os, time
from lib import BIN, CONTROL, Cluster, ms, release, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'], bin=release('d1346d9f'))
customer, t0 = os.urandom(12).hex(), (ms() - 600_000) // 1000 * 1000
lines = '\n'.join(f'meter,customer={customer},replica={r} kw={100 + n} {t0 + 15_000 * n + late}' for n in range(10) for r, late in (('a', 0), ('b', 2000)))
assert until(lambda: c.write(lines)[0] == 204, 30)
[shown] = c.export('meter_kw')[1].values()
assert c.delete(f'{{customer="{customer}"}}', min(shown) // 1000, max(shown) // 1000)[0] == 204
assert c.export('meter_kw') == (200, {})
purge = lambda: until(lambda: c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204, 60, 1)
assert not CONTROL or purge()
c.down()
c.bin = BIN
assert c.run('upgrade', '--stopped', '--store', c.store)[0] == 0
c.up()
assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 60, 1)
time.sleep(2)
assert purge()
states = [delete['state'] for delete in c.get('/admin/deletes')]
holders = [os.path.relpath(os.path.join(folder, name), c.dir) for folder, _, names in os.walk(c.store) for name in names
           if customer.encode() in open(os.path.join(folder, name), 'rb').read()]
verdict(bool(holders), f'deletes: {states}; an export gives {c.export("meter_kw")[1]}, and by replica {c.export("""meter_kw{replica="b"}""")[1]}; '
        f'customers listed: {c.get("/api/v1/label/customer/values")["data"]}; the name is in {holders}')
