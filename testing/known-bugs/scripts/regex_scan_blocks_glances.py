"""Promised: no query stops the others (P8). A glance, as of one device, runs "at once, ahead of all
others", and a short scan "never waits for a long one".

A scan's size counts 8 for each key that it tests, whatever the test costs, and a scan does not yield
while it tests keys. So a selector with a costly regular expression stays "short" however long it
runs, and keeps its thread. Once there are as many as the node has threads for short scans, no other
read runs there: one dashboard stops every alert rule.

Four panels search 15,000 meters for 600 parts of serial numbers. The node has the two threads that
are the default on four cores. The control's expression is a plain list of the same texts.
"""
import time
from lib import CONTROL, Cluster, bg, ms, verdict
import random

chance = random.Random(1)
c = Cluster(n=(3, 1, 1, 1), regions=1, small=False,
            opts={'l': '--small', 'c': '--small', 'g': '--small', 's': '--write-buffer 32MiB --query-parallelism 2'})
at = ms()
assert c.write('\n'.join(f'meter,serial={chance.getrandbits(128):032x} kw=1 {at}' for _ in range(15000)))[0] == 204
assert c.write(f'alarm,id=a on=1 {at}')[0] == 204
assert c.query('alarm_on{id="a"}')[0] == 200
parts = '|'.join(f'{chance.getrandbits(32):08x}' for _ in range(600))
regex = parts if CONTROL else f'(?i).*({parts}).*'
panels = [bg(c.query, 'sum(meter_kw{serial=~"%s"})' % regex) for _ in range(4)]
slowest = 0
while not slowest or any(panel.is_alive() for panel in panels):
    time.sleep(.3)
    began = time.monotonic()
    status, _ = c.query('alarm_on{id="a"}')
    slowest = max(slowest, time.monotonic() - began)
verdict(slowest > 5, f'the slowest read of one series took {slowest:.1f} s; the panels got {[panel.result[0] for panel in panels]}')
