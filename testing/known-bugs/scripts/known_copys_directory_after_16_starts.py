"""One log node starts on the directory of a copy of the cluster, and the original then shows the copy's points, and others that nobody wrote.

Promised: a --dir that last ran on another copy of the store is refused, and no one node's identity or disk destroys stored data (P7).
Happens: the check knows only a node's last 16 starts. After more, the directory passes, and its higher term wins the recovery.
In the control the node has restarted twice, not 20 times.
"""
import os, shutil, subprocess
from lib import CONTROL, Cluster, DATA, ms, req, until, verdict

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms()
assert c.write(f'm v=0 {now}')[0] == 204
c.down()
copy = Cluster('copy', 9500, n=(3, 1, 1, 1), store=DATA + '/copy/store', start=False)
subprocess.run(['cp', '-a', *(f'{c.dir}/{name}' for name in logs + ['store']), copy.dir], check=True)
for start in range(4):  # a staging cluster, with some restarts of its own
    copy.up()
    for i in range(5):
        assert copy.write(f'staging v=1 {now + i}')[0] == 204
    copy.down()

node = 'l3'
starts = lambda: set(os.listdir(f'{c.store}/incarnations/log/{node}'))
for start in range(2 if CONTROL else 20):
    before = starts()
    c.start(node)
    assert until(lambda: starts() - before and req(c.http(node), 'GET', '/ready')[0] > 0)
    c.kill(node)
c.up()
assert c.write(f'm v=1 {now + 1}')[0] == 204
c.down()
shutil.rmtree(f'{c.dir}/{node}')
os.rename(f'{copy.dir}/{node}', f'{c.dir}/{node}')
for id in c.ids:
    c.start(id)
if until(lambda: not c.alive(node), 8):
    print('refused:', c.log(node).splitlines()[-1])
    shutil.rmtree(f'{c.dir}/{node}')
    c.start(node)
answer = until(lambda: (found := c.export('{__name__!=""}'))[0] == 200 and found, 45)
verdict(not answer or answer[1] != {'__name__=m_v': {now: 0, now + 1: 1}},
        f'the original acknowledged m=0 and m=1; it now gives {answer or c.export("m_v")}; {node} says: {c.log(node).splitlines()[-1][-200:]}')
