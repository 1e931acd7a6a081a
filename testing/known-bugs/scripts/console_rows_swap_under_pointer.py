"""The console moves the region that the operator aims at.

The pointer rests on the first region's Move button for over 2.5 s. Another region becomes busier, the rows are sorted again, and the
click asks to move that one. --control keeps the pointer moving by a pixel.
"""
import time
from browser import Console
from lib import CONTROL, Cluster, bg, ms, q, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=2, init=['--partition-by', 'site'], opts=dict(c='--balance off --auto-split off'))
page = Console(c)
button = page.find('#regions [data-action=move]')
aimed = page.js('return Number(arguments[0].dataset.subject)', button)
site = next(site for site in range(100) if c.get('/admin/locate?' + q(series=f'm_v{{site="{site}"}}'))['region'] != aimed)
page.mouse(dict(type='pointerMove', origin=button, x=0, y=0))
if CONTROL:
    bg(lambda: [page.mouse(dict(type='pointerMove', origin=button, x=n % 2, y=0, duration=100)) for n in range(10 ** 4) if not globals().get('enough')])
time.sleep(3)


def shown_busy():
    c.write('\n'.join(f'm,site={site},device={i} v=1 {ms()}' for i in range(200)))
    return page.text(f'#regions tr[data-key="{1 - aimed}"] td:nth-last-child(3)') != '0 B/s'


assert until(shown_busy)
enough = True
page.mouse(dict(type='pointerDown', button=0), dict(type='pointerUp', button=0))
question = page.text('#confirm-question')
verdict(not question.startswith(f'Move region {aimed} '), f'the pointer was put on the Move button of region {aimed}, and the click asks "{question}"')
