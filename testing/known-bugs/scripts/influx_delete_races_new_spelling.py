"""An InfluxDB delete takes only what it names, or gets 400 (D9).

The gateway looks for series of another spelling, and then deletes by the name. While the delete of `grid_power max` waits for a paused controller,
a new series of `grid power_max` gets its first point, and the delete takes it. --control writes that point before the delete is sent.
"""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
other = f'grid,site=other power_max=2 {ms()}'
body = json.dumps(dict(start='1970-01-01T00:00:00Z', stop='2100-01-01T00:00:00Z', predicate='_measurement="grid_power" AND _field="max"'))


def write(line):
    assert until(lambda: c.post('/write?precision=ms&db=grid', line)[0] == 204, 30)


write(f'grid_power,site=meant max=1 {ms()}')
if CONTROL:
    write(other)
c.pause('c1')
delete = ThreadPoolExecutor().submit(c.post, '/api/v2/delete?db=grid', body)
time.sleep(2)
if not CONTROL:
    write(other)
c.resume('c1')
status = delete.result()[0]
assert status in (204, 400)
left = c.export('{site="other"}')[1]
verdict(not left, f'a delete of grid_power max got {status}, and of grid power_max there is left: {left}')
