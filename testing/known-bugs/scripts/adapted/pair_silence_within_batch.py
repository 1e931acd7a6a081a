"""The other replica's backlog for a long silence of the stored one is dropped with 204 if one batch spans that silence.

Promised (docs/writing.md, HA pairs): "So is the other's backlog [stored] for a time in which the stored one sent nothing, if that
lasted 2 minutes or more."

Here neither replica can reach the cluster for a while, and both queue their samples. In that time a, which is the stored one, is also
stopped for 10 minutes. It is the first to deliver, and one of its batches holds samples from both sides of the stop. The gateway looks
only at a batch's oldest and newest time, and sees no silence. b's 10 minutes get 204, and are stored from neither replica.

--control: a's batch happens to end where its silence begins.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

STEP = 15_000
c = Cluster(init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = (ms() - 3_600_000) // STEP * STEP


def send(replica, scrapes):
    offset = 0 if replica == 'a' else 7000
    status, text = c.write('\n'.join(f'meter,cluster=east,job=meters,instance=m1,replica={replica} kwh={n} {t0 + n * STEP + offset}' for n in scrapes))
    assert status == 204, (status, text)


for n in range(4):
    send('a', [n])
    send('b', [n])
before, after = [4, 5], [46, 47]  # a took no sample for 10 minutes between these
for batch in [before, after] if CONTROL else [before + after]:
    send('a', batch)
for n in range(4, 48, 4):
    send('b', range(n, n + 4))
for n in range(48, 52):
    send('a', [n])
    send('b', [n])
time.sleep(3)

status, series = c.export('meter_kwh')
assert status == 200 and len(series) == 1, series
missing = sorted(set(range(52)) - set(next(iter(series.values())).values()))
verdict(len(missing) > 1, f"{len(missing)} of the 40 scrapes of b's that lie in a's silence got 204 and are not stored")
