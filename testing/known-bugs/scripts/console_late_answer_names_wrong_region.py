"""The console finds a series' region and node, and moves it.

A storage node is paused, so a search that must ask it waits. The operator searches for another series, and gets its region. Then the
first answer comes and replaces it: beside the second series the page names the first one's region, and offers to move only that.
--control waits for the first answer before the second search.
"""
from browser import Console, ENTER
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site'], opts=dict(c='--failure-timeout 60s'))
region = lambda site: c.get('/admin/locate?' + q(series=f'm_v{{site="{site}"}}'))['region']
other = next(site for site in range(1, 100) if region(site) != region(0))
assert c.write(f'm,site=0,device=a v=1 {ms()}\nm,site={other},device=b v=1 {ms()}')[0] == 204
page, first, second = Console(c), region(0), region(other)
says = lambda id: page.text('#locate-note').startswith(f'Region {id},')

if not CONTROL:
    c.pause('s1')
page.fill('#locate', 'm_v{device="a"}' + ENTER)
assert until(lambda: says(first)) if CONTROL else page.text('#locate-note') == 'Looking…'
page.fill('#locate', f'm_v{{site="{other}"}}' + ENTER)
assert until(lambda: says(second)), page.text('#locate-note')
c.resume('s1')
assert until(lambda: c.export('m_v')[0] == 200)
until(lambda: not says(second), 10)
offered = page.js('return [...document.querySelectorAll("#regions [data-action=move]")].map((e) => Number(e.dataset.subject))')
verdict(not says(second) or offered != [second],
        f'{page.value("#locate")} is in region {second}; the page says "{page.text("#locate-note")}" and offers to move {offered}')
