"""In a rolling upgrade with two gateways, writers see no error. The operator follows the changelog, and stops one replica of the
HA pair as the first gateway is upgraded. It is the one that 0.5.0 had elected. --control restarts that gateway on 0.5.0 instead."""
import os, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict
LAST = os.environ['SKERRY_LAST_BIN']
c = Cluster(n=(3, 1, 1, 2), regions=2, bin=LAST, init=['--replica-label', 'replica'])
def swap(i, to):
    c.terminate(i); c.bin_of[i] = to; c.start(i); assert until(lambda: c.ready(i)), i
def scrape(replica, g):
    began = time.monotonic(); status, text = c.write(f'up,job=j,instance=i,replica={replica} v=1 {ms()}', g)
    return status, round(time.monotonic() - began, 1), text
for i in c.ids[:-2]: swap(i, BIN)
for _ in range(3):
    assert scrape('a', 'g2')[0] == 204 and scrape('b', 'g2')[0] == 204; time.sleep(1)
swap('g1', LAST if CONTROL else BIN)  # Replica a has stopped.
time.sleep(2)
got = []
for _ in range(4): got.append(scrape('b', 'g2')); time.sleep(1)
verdict(any(status != 204 for status, *_ in got), f'the replica that still sends got {got}')
