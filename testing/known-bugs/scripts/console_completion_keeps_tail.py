"""The console's suggestions write a query that selects what was picked.

With the cursor inside a label's value, a suggestion replaces only what is before the cursor. --control has nothing after the cursor.
"""
from browser import Console
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.write(f'm,k=north v=1 {ms() - 60_000}\nm,k=nook v=2 {ms() - 60_000}')[0] == 204
page = Console(c, query='m_v{k="no"}' if CONTROL else 'm_v{k="north"}')
assert 'nook' in page.suggestions(left=2 if CONTROL else 5)
query = page.accept('nook')
verdict(query != 'm_v{k="nook"}', f'picking nook gives {query}')
