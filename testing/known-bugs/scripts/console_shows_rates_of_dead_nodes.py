"""The console shows the cluster as it is.

Every storage node is killed. The page says that they are down, and goes on showing their last write rates as current.
--control only stops the writer.
"""
import time
from browser import Console
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), opts=dict(c='--balance off'))
page = Console(c)
tiles = lambda: page.js('return Object.fromEntries([...document.querySelectorAll("#summary div")].map((e) => [e.firstChild.textContent, e.lastChild.textContent]))')
rates = lambda: [tiles()['Writes'], *page.js('return [...document.querySelectorAll("#regions tbody td:nth-last-child(3)")].map((e) => e.textContent)')]
assert until(lambda: c.write('\n'.join(f'm,device={i} v=1 {ms()}' for i in range(500))) and '0 B/s' not in rates())
if not CONTROL:
    c.kill('s1', 's2')
    assert until(lambda: page.text('#storage tbody').count('down') == 2)
time.sleep(3)
before = rates()
fell = until(lambda: set(rates()) == {'0 B/s'} or all(now != then or now == '0 B/s' for now, then in zip(rates(), before)), 20, 1)
verdict(not fell, f'the total and the regions\' rates went from {before} to {rates()} without a write; {tiles()}')
