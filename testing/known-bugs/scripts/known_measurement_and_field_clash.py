"""Two different InfluxDB series, written in two requests, are stored as one, and the second's point replaces the first's.

Promised: an acknowledged point is kept (P1). Within one request the same two lines get 400.
Happens: `grid_power max=1` and `grid power_max=2` both get 204, and only the 2 is left. The script also holds if the second is refused.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
now = ms()
assert c.write(f'grid_power,site=a max=1 {now}')[0] == 204
status = c.write(f'grid,site=a power_{"min" if CONTROL else "max"}=2 {now}')[0]
series = c.export('{site="a"}')[1]
verdict(1 not in [v for points in series.values() for v in points.values()], f'the second write got {status}; stored: {series}')
