"""Late points are ordinary, and no one query takes a node's time from the others.

One series' unflushed points came in random order of time. Its export costs the storage node CPU in the square of their number.
--control writes them in order.
"""
import os
from lib import CONTROL, Cluster, ENV, until, verdict
import random

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--write-buffer 2GiB', c='--balance off'))


def cpu_seconds():
    fields = open(f'/proc/{c.p["s1"].pid}/stat').read().rsplit(')', 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf('SC_CLK_TCK')


def cost(name, count):
    times = list(range(count))
    if not CONTROL:
        random.Random(1).shuffle(times)
    for first in range(0, count, 25_000):
        assert until(lambda: c.write('\n'.join(f'{name} v=1 {at}' for at in times[first:first + 25_000]))[0] == 204)
    before = cpu_seconds()
    status, series = c.export(name + '_v')
    assert status == 200 and len(series[f'__name__={name}_v']) == count, series
    return cpu_seconds() - before


cost('warm', 125_000)
few, many = cost('few', 125_000), cost('many', 1_250_000)
verdict(many > 20 * few and many > 2, f'exporting 125,000 points took the storage node {few:.2f} s of CPU, and 10 times as many {many:.2f} s')
