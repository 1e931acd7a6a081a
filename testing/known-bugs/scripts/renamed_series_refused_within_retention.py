"""A line for a renamed series gets 400 "past retention" at a time that the series keeps and shows.

Promised (C14, W9): a renamed series takes the longer retention of its two names, and a correction is an ordinary write.
`grid power_max` is stored as grid_power_max::grid and kept for ever. A rule keeps grid_power_max for a day.
A three-day-old point of the renamed series still shows, but its line cannot correct it. The control sets no rule.
"""
from lib import Cluster, CONTROL, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
old = ms() - 3 * 86_400_000
assert c.write(f'grid_power max=1 {ms()}')[0] == 204
assert c.write(f'grid power_max=2 {old}')[0] == 204
assert c.post('/admin/flush')[0] in (200, 204)
if not CONTROL:
    assert c.post('/admin/retention?confirm=true&period=1d&match=grid_power_max')[0] == 200
status, text = c.write(f'grid power_max=3 {old}')
shown = c.export('grid_power_max::grid')[1]['__name__=grid_power_max::grid'][old]
verdict(shown != 3, f'the correction got {status}, and the point shows {shown}: {text[:140]}')
