"""An InfluxDB erasure of 0.8.0 that left no line in the audit does not keep the customer out of a restore.

The predicate gives only a measurement, which has an underscore, and the point has expired from the cluster. --control erases after the upgrade.
"""
import json
from lib import BIN, CONTROL, DATA, Cluster, ms, pass_through, release, release_0_8, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release_0_8())
assert until(lambda: c.post('/write?db=grid&precision=ms', f'smart_meter,customer=jane kwh=1 {ms() - 20 * 86_400_000}')[0] == 204, 30)
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
assert c.run('retention', '7d', '--grace', '1s', '--yes', '--url', c.url())[0] == 0


def erase():
    body = dict(start='1970-01-01T00:00:00Z', stop='2100-01-01T00:00:00Z', predicate='_measurement="smart_meter" AND customer="jane"')
    assert until(lambda: c.post('/api/v2/delete?bucket=grid', json.dumps(body))[0] == 204, 90, 1)
    assert until(lambda: c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204, 60, 1)


if not CONTROL:
    erase()
pass_through(c, release(), BIN)
if CONTROL:
    erase()
c.down()
code, text = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/new')
if code:
    assert 'jane' in text and ('--doubtful-erasures' if CONTROL else '--accept-unknown-erasures') in text, text
    verdict(False, 'the restore asks: ' + text)
back = Cluster('new', n=(3, 1, 1, 1), store=DATA + '/new').export('{customer="jane"}')[1]
verdict(bool(back), f'the restore asks nothing, and has {list(back)}')
