"""One log node dies and another restarts at the same moment: nothing is written or read again, though two good disks and a spare are up.

Promised: any number of crashes is tolerated, killing or restarting any process costs only time (P6), and no one machine stops the others (P8).
Happens: the restarted node waits for the dead one until that is back. In the control the restart comes 10 s after the death.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(4, 1, 1, 1))
assert c.write(f'm v=1 {ms()}')[0] == 204
assert until(lambda: len((c.get('/admin/topics') or [{}])[0].get('in_sync', [])) == 3)
time.sleep(5)
topic = c.get('/admin/topics')[0]
dead, restarted = [id for id in topic['replicas'] if id != topic['leader']]
if CONTROL:
    c.kill(dead)
    time.sleep(10)
    c.kill(restarted)
else:
    c.kill(dead, restarted)
c.start(restarted)
began, answers = time.monotonic(), []
back = until(lambda: answers.append(c.write(f'm v=2 {ms()}')) or answers[-1][0] == 204, 75)
verdict(not back, f'{dead} is dead and {restarted} restarted; after {time.monotonic() - began:.0f} s a write gets {answers[-1]}; '
        f'{restarted} says: {c.log(restarted).splitlines()[-1][-160:]}')
