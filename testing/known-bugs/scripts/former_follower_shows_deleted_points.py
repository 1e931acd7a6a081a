"""Once the active controller has --followers 0, a delete does not wait for a follower that an earlier controller placed.

The follower, a gateway and the old controller are cut off together. The standby, which has no --followers, takes over and answers a delete
with 204 within the follower's lease. That gateway's follower reads then show the deleted point.
--control gives the standby --followers 1 too. Needs nft.
"""
from lib import CONTROL, ENV, Cluster, ms, until, verdict
import lib, subprocess, time


class Marked(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows it."""

    def gid(self, id):
        return 2000 + self.ids.index(id)

    def start(self, id):
        self.p[id] = subprocess.Popen(self.command(id), stdout=open(f'{self.dir}/logs/{id}.log', 'a'), stderr=subprocess.STDOUT,
                                      stdin=subprocess.DEVNULL, env=ENV, start_new_session=True, group=self.gid(id))
        lib._started.append(self.p[id])


def nft(table, hook, rules):
    text = 'table inet %s { chain o { type filter hook %s priority -10; %s; }; }' % (table, hook, '; '.join(rules))
    subprocess.run(['nft', '-f', '-'], input=text, text=True, check=True)


c = Marked(n=(3, 2, 2, 2), regions=1, s3=True, start=False, opts={'c1': '--followers 1', 'c2': '--followers 1' if CONTROL else ''})
nft('marks', 'output', [f'ct state new meta skgid {c.gid(id)} ct mark set {c.gid(id)}' for id in c.ids])
for id in c.ids:
    if id != 'c2':
        c.start(id)
assert until(lambda: c.regions() and c.regions()[0]['followers'], 90)
c.up()
follower = c.regions()[0]['followers'][0]
assert c.write(f'm v=1 {ms()}')[0] == 204
assert c.post('/admin/flush')[0] == 200
# Reads until the follower has the file, and each connection is open.
assert all(until(lambda: c.export('m_v', 'g2', read_from='follower')[1]) and c.delete('other')[0] == 204 for _ in range(10))
assert c.export('m_v', 'g2', read_from='follower')[1]

zone = [follower, 'g2', 'c1']
rest = [id for id in c.ids if id not in zone]
rules = [f'ct mark {c.gid(a)} tcp dport {c.http(b) + 1} drop' for x in zone for y in rest for a, b in ((x, y), (y, x))]
nft('cut', 'input', rules + [f'ct mark {c.gid(x)} tcp dport {c.port + 91} drop' for x in zone])
cut = time.monotonic()
assert until(lambda: c.delete('m_v')[0] == 204, 60)
took = time.monotonic() - cut
status, shown = c.export('m_v', 'g2', read_from='follower')
bug = status == 200 and bool(shown)
verdict(bug, f'the delete got 204, {took:.1f} s after the cut, and a follower read then gave {status} {str(shown)[:100]}')
