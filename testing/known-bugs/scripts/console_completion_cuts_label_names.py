"""The console suggests the values of the label that the cursor is at.

It takes a label's name to be its last ASCII word. So it has no values for "host.name" or "größe", or offers those of the label `name`.
--control asks for `name` itself.
"""
from browser import Console
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.write(f'm,host.name=web,name=anna,größe=xl v=1 {ms() - 60_000}')[0] == 204
wanted = {'name': ['anna']} if CONTROL else {'"host.name"': ['web'], '"größe"': ['xl']}
page, offered = Console(c), {}
for label, values in wanted.items():
    assert c.query(f'm_v{{{label}="{values[0]}"}}')[1]['data']['result']
    page.call('/url', url=f'{c.url()}/#' + q(query=f'm_v{{{label}=""}}'))
    assert until(lambda: label in page.query()) and page.answer()
    offered[label] = page.suggestions(left=2, seconds=30 if CONTROL else 8)
verdict(offered != wanted, f'the values are {wanted}, and the page offers {offered}')
