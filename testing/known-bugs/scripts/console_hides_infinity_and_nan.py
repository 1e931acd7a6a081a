"""The graph shows what the query gave.

+Inf and NaN are drawn as gaps, and neither the note, the legend nor the tip mentions them, so they look like missing data.
--control divides by 1.
"""
from browser import Console
from lib import CONTROL, Cluster, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
page, hidden = Console(c), {}
for query, value in {'vector(12345) / 1': '12345'}.items() if CONTROL else {'vector(1) / 0': 'Inf', 'vector(0) / 0': 'NaN'}.items():
    page.call('/url', url=f'{c.url()}/#' + q(query=query))
    assert until(lambda: page.query() == query) and page.answer().startswith('1 series')
    plot = page.find('#graph .u-over')
    page.js('arguments[0].scrollIntoView()', plot)
    page.mouse(*(dict(type='pointerMove', origin=plot, x=x, y=0) for x in (0, 5)))
    shown = lambda: ' '.join(' '.join(map(page.text, ('#query-note', '#graph', '#tip'))).split())
    if not until(lambda: value in shown().replace('∞', 'Inf'), 5):
        hidden[query] = shown()
verdict(bool(hidden), f'with the pointer on the graph, the value is nowhere in {hidden}' if hidden else 'the values are shown')
