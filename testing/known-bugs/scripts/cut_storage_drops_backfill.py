"""A storage node that is cut from the controller goes on under a retention that was lengthened, and destroys new writes.

Promised: an acknowledged write is durable and readable (P1, P3). Cutting off any process may cost time, never a right
answer (P6). Writes, reads and flushes go on without a controller.

What happens: the controller cannot reach the storage nodes, which still reach everything else. It calls them down, but has
nobody to fail over to, so they go on leading. The operator lengthens retention from 7 days to a year, and gets 200. Points that
are 30 days old are then written, and get 204. The storage nodes hide them, and delete them at their next flush. They are
still gone when the network has healed.

The short grace stands for a cluster that has had its retention for over a day, and the short flush age for half an hour's
cut or a full buffer. --control leaves the network alone.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, spawn, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=2, init=['--retention', '7d'], opts=dict(s='--flush-age 5s'), start=False)


def nft(rules):
    subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)


# Every node is on 127.0.0.1, so connections are marked by the group of the process that opens them.
GROUP = dict(c1=2000, s1=2001, s2=2002)
nft('table inet marks { chain out { type filter hook output priority -10; %s }; }'
    % ' '.join(f'ct state new meta skgid {gid} ct mark set {gid};' for gid in GROUP.values()))
for id, gid in GROUP.items():
    c.p[id] = spawn(['setpriv', f'--regid={gid}', '--clear-groups', *c.command(id)], f'{c.dir}/logs/{id}.log')
c.up()
assert c.post('/admin/retention?period=7d&grace=1s&confirm=true')[0] == 200
assert c.write('\n'.join(f'fresh,id={i} kw=1 {ms()}' for i in range(20)))[0] == 204
time.sleep(5)

links = [] if CONTROL else [('c1', 's1'), ('s1', 'c1'), ('c1', 's2'), ('s2', 'c1')]
nft('table inet cut { chain in { type filter hook input priority 0; %s }; }' % ' '.join(
    f'ct mark {GROUP[a]} tcp {end} {c.http(b) + 1} drop;' for a, b in links for end in ('sport', 'dport')))
time.sleep(3)
lengthened = c.post('/admin/retention?period=1y', timeout=20)[0]
written = c.write('\n'.join(f'history,id={i} kw=1 {ms() - 30 * 86_400_000}' for i in range(20)))[0]
status, during = c.export('history_kw')
time.sleep(20)
nft('delete table inet cut')
c.up()
time.sleep(5)
after = until(lambda: (answer := c.export('history_kw'))[0] == 200 and answer)[1]
print(*[line for id in ('s1', 's2') for line in c.log(id).splitlines() if 'retention drops' in line], sep='\n')
verdict(written == 204 and (len(after) < 20 or status == 200 and len(during) < 20),
        f'lengthening got {lengthened} and the write {written}; of its 20 points, {len(during) if status == 200 else "an error"} showed at once and {len(after)} after healing')
