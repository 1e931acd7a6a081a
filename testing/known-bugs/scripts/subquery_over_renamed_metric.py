"""A subquery sees the metrics of one selector as separate series, though they have lost their names: a wrong number with 200.

`old_v` is 0 for half an hour, and is then renamed `new_v`, which is 6. In Prometheus `abs({__name__=~"old_v|new_v"})` is one
series, whose minimum over the hour is 0. Skerry takes a minimum for each name, so an alert on it fires.
The control keeps the old name throughout.
"""
import json

from lib import CONTROL, Cluster, ms, verdict

c = Cluster()
start = (ms() // 3_600_000 - 2) * 3600
for name, value, minutes in ('old_v', 0, range(1, 25)), ('old_v' if CONTROL else 'new_v', 6, range(31, 61)):
    series = {'metric': {'__name__': name}, 'values': [value] * len(minutes), 'timestamps': [(start + minute * 60 - 1) * 1000 for minute in minutes]}
    assert c.post('/api/v1/import', json.dumps(series))[0] == 204

expression = 'min_over_time(abs({__name__=~"old_v|new_v"})[59m30s:1m]) > 0'
status, answer = c.query(expression, time=start + 3600)
assert status == 200, answer
got = [float(series['value'][1]) for series in answer['data']['result']]
verdict(got, f'{expression} gave {got or "nothing"}')
