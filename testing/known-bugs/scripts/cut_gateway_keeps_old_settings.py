"""A gateway that is cut from the controller stays ready, and answers by settings that have been replaced.

Promised: cutting off any process may cost time, never a right answer (P6). The lookback holds for the whole cluster
(docs/querying.md). A passing condition never gets a 4xx, which agents drop.

What happens: only the link between g2 and the controller is cut; g2 still reaches the store and all other nodes. The operator
lengthens the lookback and the retention through g1, and both calls succeed. For as long as the cut lasts, g2 is ready, leaves series
out of sums with a 200, and refuses points that are within the retention with a 400.

--control leaves the link alone.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, spawn, until, verdict

c = Cluster(n=(3, 1, 1, 2), regions=1, init=['--retention', '7d'], start=False)


def nft(rules):
    subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)


# Every node is on 127.0.0.1, so connections are marked by the group of the process that opens them.
GROUP = dict(g2=2001, c1=2002)
nft('table inet marks { chain out { type filter hook output priority -10; %s }; }'
    % ' '.join(f'ct state new meta skgid {gid} ct mark set {gid};' for gid in GROUP.values()))
for id, gid in GROUP.items():
    c.p[id] = spawn(['setpriv', f'--regid={gid}', '--clear-groups', *c.command(id)], f'{c.dir}/logs/{id}.log')
c.up()
now = ms()
assert c.write(f'meter,id=1 kw=1 {now}\nmeter,id=2 kw=1 {now - 600_000}')[0] == 204

if not CONTROL:
    nft('table inet cut { chain in { type filter hook input priority 0; %s }; }' % ' '.join(
        f'ct mark {GROUP[a]} tcp {end} {c.http(b) + 1} drop;' for a, b in [('g2', 'c1'), ('c1', 'g2')] for end in ('sport', 'dport')))
time.sleep(3)
for change in '/admin/lookback?period=20m', '/admin/retention?period=1y':
    assert until(lambda: c.post(change)[0] == 200, 60, 1), c.post(change)
time.sleep(40)


def ask(g):
    status, answer = c.query('sum(meter_kw)', g, time=now / 1000)
    total = answer['data']['result'][0]['value'][1] if status == 200 else None
    return dict(ready=c.ready(g), sum=total, backfill=c.write(f'meter,id=3 kwh=1 {now - 30 * 86_400_000}', g)[0])


g1, g2 = ask('g1'), ask('g2')
assert g1 == dict(ready=True, sum='2', backfill=204), g1
verdict(g2['sum'] not in ('2', None) or g2['backfill'] == 400, f'40 s after both changes succeeded, g1 gives {g1} and g2 gives {g2}')
