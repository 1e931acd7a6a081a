"""The graph shows the series that have points in its window.

"Last week" looks at 5 minutes of each 34, so a metric with 14 minutes of points between two steps gives "0 series", with no reason.
--control picks "Last hour".
"""
import time
from browser import Console
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.write('\n'.join(f'm v=1 {ms() - minute * 60_000}' for minute in range(8, 23)))[0] == 204
page = Console(c, query='m_v', range=300)
assert page.answer()
page.choose('#range', 'Last hour' if CONTROL else 'Last week')
page.answer()
time.sleep(3)
said = page.answer()
verdict(said.startswith('0 series') and said.endswith(' ms'), f'of a metric with points from 22 to 8 minutes ago, the page says "{said}"')
