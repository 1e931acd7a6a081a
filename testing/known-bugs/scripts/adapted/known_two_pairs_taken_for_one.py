"""Two HA pairs that write different series are taken for one, and all samples of the second get 204 and are dropped. No fault is needed.

Promised: senders that differ only in the replica label are a pair, and one copy of each pair's sample is stored (P1).
Happens: both pairs scrape a target with the same job and instance, as every Prometheus does with itself. The second has the external
label site="west", and the first has none. In the control the first has site="east".
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 600_000
east = ',site=east' if CONTROL else ''
for second in range(0, 600, 15):
    for offset, labels in enumerate([east + ',replica=east-0', east + ',replica=east-1', ',site=west,replica=west-0', ',site=west,replica=west-1']):
        lines = ''.join(f'{name},job=prometheus,instance=localhost:9090{labels} v=1 {t0 + 1000 * (second + offset)}\n' for name in ('up', 'load'))
        assert c.write(lines)[0] == 204
west = lambda: sum(map(len, c.export('up_v{site="west"}')[1].values()))
until(lambda: west() >= 40, 10)
verdict(west() < 40, f'each replica of site="west" got 204 for 40 samples of up_v; {west()} are stored')
