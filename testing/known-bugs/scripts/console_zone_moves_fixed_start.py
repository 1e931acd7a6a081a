"""A change of time zone shows the same moments, written in another zone.

If the end is `now`, a fixed start keeps its text and is read in the new zone, so the window moves by hours. --control fixes the end too.
"""
import time, urllib.parse
from browser import Console
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
page = Console(c, query='vector(1)', zone='UTC')
day = lambda ago: time.strftime('%Y-%m-%d 12:00:00', time.gmtime(time.time() - ago * 86400))


def start():
    link = dict(urllib.parse.parse_qsl(page.js('return location.hash.slice(1)')))
    return int(link['end']) - int(link['range'])


page.fill('#from', day(3))
page.fill('#to', day(1) if CONTROL else 'now')
page.run()
before = start()
page.choose('#zone', 'Asia/Tokyo')
assert until(lambda: 'Tokyo' in page.js('return location.hash'))
verdict(start() != before, f'a change from UTC to Tokyo moved the start by {(start() - before) / 3600:g} hours')
