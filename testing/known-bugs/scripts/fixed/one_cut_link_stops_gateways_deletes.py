"""One link is cut: that between a gateway and the active controller. The gateway reaches the standby and all else.

Promised (M14): one cut link delays requests for a few seconds. In the control the link is the standby's. It needs root and nft.
"""
import subprocess, time
from lib import CONTROL, Cluster, ENV, ms, q, req, verdict
import lib


class Grouped(Cluster):
    """Each node runs in its own group, by which the packet filter knows its connections."""
    def gid(self, id):
        return 2000 + self.ids.index(id)

    def start(self, id):
        self.p[id] = subprocess.Popen(self.command(id), stdout=open(f'{self.dir}/logs/{id}.log', 'a'), stderr=subprocess.STDOUT,
                                      stdin=subprocess.DEVNULL, env=ENV, process_group=0, group=self.gid(id))
        lib._started.append(self.p[id])

    def cut(self, ones, others):
        rules = [f'ct mark {self.gid(x)} tcp {end} {self.http(y) + 1} drop'
                 for a in ones for b in others for x, y in ((a, b), (b, a)) for end in ('dport', 'sport')]
        nft('table inet cut { chain i { type filter hook input priority 0; %s; }; }' % '; '.join(rules))


def nft(text):
    subprocess.run(['nft', '-f', '-'], input=text, text=True, check=True)


c = Grouped(n=(3, 2, 2, 2), regions=2, start=False)
nft('table inet m { chain o { type filter hook output priority -10; %s; }; }'
    % '; '.join(f'ct state new meta skgid {c.gid(id)} ct mark set {c.gid(id)}' for id in c.ids))
c.up()
assert c.write(f'm,k=1 v=1 {ms()}')[0] == 204
is_active = lambda id: '\nskerry_controller_active 1' in req(c.http(id), 'GET', '/metrics')[1]
c.cut(['g2'], [id for id in ('c1', 'c2') if is_active(id) != CONTROL])
time.sleep(25)
answers = [c.post('/api/v1/admin/tsdb/delete_series?' + q(match='m_v', request_id=f'r{n}'), g='g2') for n in range(2)]
assert c.post('/api/v1/admin/tsdb/delete_series?' + q(match='m_v', request_id='other'))[0] == 204
verdict(any(status != 204 for status, _ in answers),
        f'from 25 s after the cut, deletes at g2 get {[status for status, _ in answers]} {answers[-1][1][:200]}; g2 is ready: {c.ready("g2")}; at g1 a delete succeeds')
