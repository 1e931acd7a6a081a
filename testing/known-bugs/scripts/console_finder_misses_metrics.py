"""The console's "Find a metric" lists the metrics with points in the time range.

It fetches the first 10,000 names and searches among those. Of 12,000, a later one is said not to be there, with no word of the limit.
--control has 2,000 metrics.
"""
from browser import Console
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.write('\n'.join(f'{name} v=1 {ms() - 60_000}' for name in [*(f'm{i}' for i in range(1999 if CONTROL else 11999)), 'zebra']))[0] == 204
assert c.query('zebra_v')[1]['data']['result']
page = Console(c)
page.click('#find-metric')
assert until(lambda: page.text('#metrics button'))
page.fill('#metric-filter', 'zebra')
found = until(lambda: page.text('#metrics').strip() == 'zebra_v', 10)
verdict(not found, f'a search for zebra_v, which has points, says "{page.text("#metric-note")}"')
