"""Copies of two log nodes are refused while the originals may run. If an operator wrongly says that those are stopped, there are two quorums, and what the originals take must be exported.

A site with two voters, a storage node and a gateway loses its link, to the store too. The voters are started elsewhere from copies. In the control they are not.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict


class Sites(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections."""
    clones = {}

    def command(self, id):
        words = super().command(id)
        words[words.index('--id') + 1] = self.clones.get(id, id)
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *words]


c = Sites(n=(3, 2, 1, 2), regions=1, s3=True, opts=dict(c='--balance off'))
now = ms()
assert c.write(f'm v=1 {now}')[0] == 204
time.sleep(5)
topic = c.get('/admin/topics')[0]
voters = [topic['leader'], next(id for id in topic['replicas'] if id != topic['leader'])]
site = [*voters, c.regions()[0]['leader'], 'g1']
groups, ports = ','.join(str(c.http(id)) for id in site), ','.join(str(c.http(id) + 1) for id in site)
others = ','.join(str(port) for port in range(c.port, c.port + 100) if port - 1 not in map(c.http, site) and port not in map(c.http, site))
subprocess.run(['nft', f'table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid {{ {groups} }} tcp dport {{ {others} }} drop; '
                f'meta skgid != {{ {groups} }} meta skgid != 0 tcp dport {{ {ports},{groups} }} drop; }}; }}'], check=True)
if not CONTROL:
    c.clones = dict(zip(('l4', 'l5'), voters))
    for clone, id in c.clones.items():
        c.pause(id)
        subprocess.run(['cp', '-a', f'{c.dir}/{id}', f'{c.dir}/{clone}'], check=True)
        c.resume(id)
        c.start(clone)
        assert until(lambda: not c.alive(clone)) and '--original-is-stopped' in c.log(clone), 'the copy was not refused'
        c.opts[clone] = '--original-is-stopped'
        c.start(clone)
    print('the new side takes writes:', until(lambda: c.write(f'm v=2 {now + 1}', 'g2')[0] == 204, 60))
status = c.write(f'm v=3 {now + 2}', 'g1')[0]
subprocess.run(['nft', 'flush ruleset'], check=True)
time.sleep(12)
answer = until(lambda: (found := c.export('m_v', 'g2'))[0] == 200 and found, 45)
stored = answer[1]['__name__=m_v'] if answer else {}
c.down()
kept = status != 204 or stored.get(now + 2) == 3 or (not CONTROL and c.has_unflushed(now + 2, *voters))
verdict(not kept or not stored.items() <= {now: 1, now + 1: 2, now + 2: 3}.items() or (bool(answer) and now not in stored),
        f'the value 3 got {status} through g1; once the link is back the export gives {stored}; it is served or can be exported: {kept}')
