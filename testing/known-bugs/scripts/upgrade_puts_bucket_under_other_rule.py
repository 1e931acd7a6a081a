"""The changelog lists what users must do to upgrade, and no start can shorten retention.

Under 0.4.0 the bucket `grid` has a short rule, and the bucket `grid/billing` is kept forever by the default. 0.5.0 renames the latter to db="grid",rp="billing".
The changelog asks only to repeat the rules on the OLD name, and there is none. The rule on {db="grid"} now governs the billing points too, and they expire.
The control names the bucket `grid_billing`.
"""
from lib import BIN, CONTROL, Cluster, OLD_BIN, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), bin=OLD_BIN)
assert c.run('retention', '1h', '--match', '{db="grid"}', '--yes', '--url', c.url())[0] == 0
path = '/api/v2/write?' + q(bucket='grid_billing' if CONTROL else 'grid/billing', precision='ms')
write = lambda name, seconds: c.post(path, f'bill,written={name} kwh=1 {ms() - seconds * 1000}')[0]
assert write('before', 7200) == 204
c.bin = BIN
for id in c.ids:
    c.terminate(id)
    c.up()
assert write('after', 3590) == 204
shown = lambda: c.export('bill_kwh{written="after"}')[1]
print(shown())
expired = until(lambda: shown() == {}, 40)
verdict(expired, f'a point written after the upgrade {"expired at one hour" if expired else "is kept"}; one of two hours ago now gets {write("late", 7200)}')
