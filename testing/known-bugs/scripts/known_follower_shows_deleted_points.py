"""A follower that is cut from the log's leader goes on showing points after their delete has been answered with 204.

Promised: a delete's 204 hides the points; the manual excepts a follower that is over 5 s behind, with no bound.
Happens: the follower still answers reads instead of leaving them to the leader. The script reads for 20 s after the 204.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict

class Cuttable(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections."""

    def command(self, id):
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]

    def cut(self, a, b):
        rules = ''.join(f'meta skgid {self.http(x)} tcp dport {self.http(y) + 1} drop; ' for x, y in ((a, b), (b, a)))
        subprocess.run(['nft', 'table inet cut { chain out { type filter hook output priority 0; ' + rules + '}; }'], check=True)


c = Cuttable(n=(3, 2, 1, 1), regions=1, opts=dict(c='--followers 1 --balance off'))
assert c.write(f'm,customer=4711 v=1 {ms()}')[0] == 204
follower = until(lambda: c.regions()[0]['followers'])[0]
time.sleep(3)
leader = c.get('/admin/topics')[0]['leader']
if not CONTROL:
    c.cut(follower, leader)
assert c.delete('{customer="4711"}')[0] == 204
began, shown = time.monotonic(), None
while time.monotonic() - began < 20:
    status, series = c.export('m_v', read_from='follower')
    shown = time.monotonic() - began if status == 200 and series else shown
    time.sleep(.2)
verdict(shown is not None, f'the deleted point was last shown {shown} s after the 204')
