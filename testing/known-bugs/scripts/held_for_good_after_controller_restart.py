"""Killing or restarting any process may cost time. docs/controller.md: held regions are tried, and cleared if their leader lives for 5 s.

A cluster's one storage node is killed three times in quick succession, so its harmless regions are held, and tried a few at a time.
The controller restarts meanwhile. The new one takes over the holds, but not whom they killed, and so never finds a node to try them on.
Their reads fail until an operator steps in. With --control the controller is left alone, and all are cleared within seconds.
"""
import time
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=8)
assert c.write('\n'.join(f'm,k={key} v=1 1' for key in range(100)))[0] == 204
held = lambda: [region['id'] for region in c.regions() if region['state'] == 'held']
for death in range(3):
    c.kill('s1')
    c.start('s1')
    assert until(lambda: c.ready('s1'))
    time.sleep(.5)
assert held(), c.regions()
if not CONTROL:
    c.kill('c1')
    c.start('c1')
    assert until(lambda: c.ready('c1'))
start = time.monotonic()
until(lambda: c.export('m_v')[0] == 200, 75, 1)
status = c.export('m_v')[0]
verdict(status != 200, f'after {time.monotonic() - start:.0f} s with every node up, the held regions are {held()} and an export gets {status}')
