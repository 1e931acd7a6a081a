"""A delete that cannot look into a region names a remedy, and that remedy works. --control leaves the region's file alone.

One by name looks for a second spelling, and a repeat looks for newer points.
"""
import glob, os
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.write(f'grid_power,customer=jane max=1 {ms()}\ngrid_power,customer=other max=2 {ms()}')[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
c.kill('s1')
for file in [] if CONTROL else glob.glob(c.store + '/regions/0/*.data') + glob.glob(c.dir + '/s1/data/cache-*'):
    os.remove(file)
c.up()

both = '{__name__=~"grid_power_max(::.+)?",customer="jane"}'
by_name = c.delete('grid_power_max{customer="jane"}')
assert c.delete(both)[0] == 204
repeat = c.delete(both)
assert c.post('/api/v1/admin/tsdb/delete_series?' + q(match=both, request_id='again'))[0] == 204
told = [status == 204 if CONTROL else status == 503 and remedy in text for (status, text), remedy in ((by_name, '(::.+)?'), (repeat, 'request_id'))]
verdict(not all(told), f'the delete by name got {by_name}, and the repeat {repeat}')
