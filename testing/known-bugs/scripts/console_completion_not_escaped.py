"""The console's suggestions write a query that selects what was picked.

After `=~` a value is put in as it is, so picking `a+b` graphs the series `aab` in its place. --control uses `=`.
"""
from browser import Console
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.write(f'm,k=a+b v=1 {ms() - 60_000}\nm,k=aab v=2 {ms() - 60_000}')[0] == 204
page = Console(c, query='m_v{k=""}' if CONTROL else 'm_v{k=~""}')
assert 'a+b' in page.suggestions(left=2)
query = page.accept('a+b')
page.run()
verdict(page.legend() != ['m_v{k="a+b"}'], f'picking a+b gives {query}, which graphs {page.legend()}')
