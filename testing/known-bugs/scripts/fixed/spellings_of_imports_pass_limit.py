"""A token stores no more new series than its limit (docs/limits.md).

An imported series has 30 underscores in its name. Lines then spell it in all 30 ways, which makes 30 series under a limit of 10.
In the control a line begins the series.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
words = [f'w{n}' for n in range(31)]
line = lambda cut: f'{"_".join(words[:cut])},site=a {"_".join(words[cut:])}=1 {ms()}'
imported = json.dumps(dict(metric=dict(__name__='_'.join(words), site='a'), values=[1], timestamps=[ms()]))
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=10')[0] == 200
assert until(lambda: (c.write(line(1)) if CONTROL else c.post('/api/v1/import', imported))[0] == 204)
for cut in range(1, 31):
    assert until(lambda: c.write(line(cut))[0] in (204, 400))
status, stored = c.export('{site="a"}')
assert status == 200, stored
verdict(len(stored) > 12, f'{len(stored)} series are stored under a limit of 10')
