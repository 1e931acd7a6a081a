"""A delete that succeeds covers every write that was acknowledged before it (D6), and an ambiguous one gets 400 (D9).

At level 4, an InfluxDB delete by measurement did not see an ambiguous field whose points are in their grace.
It got 204, and a longer period showed them again. --control finalizes first.
"""
import json
import time
from lib import BIN, CONTROL, Cluster, ms, release, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release())
c.down()
c.bin = BIN
c.up()
if CONTROL:
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 60, 1)
    time.sleep(6)
assert until(lambda: c.post('/write?precision=ms&db=a', f'meter active_power=1 {ms() - 10 * 86_400_000}')[0] == 204, 30)
assert c.run('retention', '7d', '--yes', '--url', c.url())[0] == 0
body = dict(start='1970-01-01T00:00:00Z', stop='2100-01-01T00:00:00Z', predicate='_measurement="meter"')
status = c.post('/api/v2/delete?bucket=a', json.dumps(body))[0]
assert c.run('retention', '7y', '--yes', '--url', c.url())[0] == 0
back = c.export('{db="a"}')[1]
verdict(status == 204 and bool(back), f'the delete got {status}, and a longer period shows {back}')
