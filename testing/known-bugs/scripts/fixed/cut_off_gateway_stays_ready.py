"""A gateway loses its links to the other nodes, but not to its clients or the object store. It must become unready.

Promised (M8, docs/controller.md): a gateway that misses over a third of the storage nodes is sick, and not ready, so that a load
balancer sends to another. In the control it loses every storage and log node too, but still reaches the controller.
It needs root and nft.
"""
import subprocess, time
from lib import CONTROL, Cluster, ENV, bg, ms, req, verdict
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


c = Grouped(n=(3, 3, 1, 2), regions=6, s3=True, start=False)
nft('table inet m { chain o { type filter hook output priority -10; %s; }; }'
    % '; '.join(f'ct state new meta skgid {c.gid(id)} ct mark set {c.gid(id)}' for id in c.ids))
c.up()
seen = []


def write(g):
    began, ready = time.monotonic(), c.ready(g)
    seen.append((began, g, ready, c.write(''.join(f'm,k={k},g={g} v=1 {ms()}\n' for k in range(50)), g)[0]))


def load(seconds):
    for _ in range(2 * seconds):
        bg(write, 'g1'), bg(write, 'g2')
        time.sleep(.5)


load(3)
c.cut(['g2'], [id for id in c.ids if id != 'g2' and not (CONTROL and id == 'c1')])
cut = time.monotonic()
load(45)
late = {g: [(ready, status) for began, at, ready, status in seen if at == g and began > cut + 20] for g in ('g1', 'g2')}
assert late['g1'] and all(status == 204 for _, status in late['g1']), late['g1']
misled = sum(ready and status != 204 for ready, status in late['g2'])
verdict(misled > 0, f'from 20 to 45 s after the cut, g2 failed {sum(s != 204 for _, s in late["g2"])} of {len(late["g2"])} writes, '
                    f'and /ready said 200 just before {misled} of them; now it says {req(c.http("g2"), "GET", "/ready")}. g1 stored all')
