"""A restore leaves out what was erased since its backup.

Trigger: the erasure is an InfluxDB delete by measurement, and a field with an underscore is left only in the backup,
since it has expired from the cluster. The control's field has no underscore.
"""
import json
import time
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
field = 'power' if CONTROL else 'active_power'
lines = f'meter,customer=jane {field}=1 {ms() - 20 * 86400000}'
assert c.post('/write?db=grid&precision=ms', lines)[0] == 204
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
assert c.run('retention', '7d', '--grace', '1s', '--yes', '--url', c.url())[0] == 0
time.sleep(3)
body = dict(start='1970-01-01T00:00:00Z', stop='2100-01-01T00:00:00Z', predicate='_measurement="meter" AND customer="jane"')
# It is refused for as long as the cluster stores the field.
assert until(lambda: c.post('/api/v2/delete?bucket=grid', json.dumps(body))[0] == 204, 90, 1)
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
code, text = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/new')
if code:
    verdict('erasure' not in text, 'the restore stopped: ' + text)
c.down()
back = Cluster('d', n=(3, 1, 1, 1), store=DATA + '/new').export('{customer="jane"}')[1]
verdict(back, f'the restore said {text.splitlines()[-1]!r}, and has {list(back)}')
