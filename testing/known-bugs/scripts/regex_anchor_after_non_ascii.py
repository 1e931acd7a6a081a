"""Promised: PromQL matches Prometheus, and a delete takes only what its selector matches.

In a selector, `^` also matches just after any character outside ASCII. So the usual way to find an
item in a list, `.*(^|,)st(,|$).*`, also selects the value "öst". A query sums the wrong series, and
a delete removes them. The control spells that value "ost".
"""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
other = 'ost' if CONTROL else 'öst'
at = ms()
rows = [{'metric': {'__name__': 'kw', 'tags': tags}, 'values': [value], 'timestamps': [at]} for tags, value in (('st', 1), ('a,st', 2), (other, 100))]
assert c.post('/api/v1/import', '\n'.join(map(json.dumps, rows)))[0] == 204
selector = 'kw{tags=~".*(^|,)st(,|$).*"}'
total = c.query(f'sum({selector})')[1]['data']['result'][0]['value'][1]
assert c.delete([selector])[0] == 204
left = sorted(c.export(['kw'])[1])
verdict(total != '3' or len(left) != 1, f'sum({selector}) is {total}, and should be 3; deleting it left {left}, and should leave "{other}"')
