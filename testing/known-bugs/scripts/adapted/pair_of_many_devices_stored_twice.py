"""A healthy HA pair that sends each of 1,500 meters in a request of its own has both replicas stored, for ever.

Promised (docs/writing.md, HA pairs): one replica is stored at a time. Both are stored only at a takeover, after every gateway has
restarted, while one is silent, or with more targets than there is room for, about one for each 5 KiB of --gateway-buffer.

Here the gateway has room for 26,000 targets. Line protocol has no `job` or `instance`, so all the meters are one target, and the labels
that a request's rows share make each meter a pair of its own. A target keeps only 1,024 pairs, so each meter is forgotten before the
other replica sends it, and both copies are stored in every round.

--control: 900 meters.
"""
from concurrent.futures import ThreadPoolExecutor
import time
from lib import CONTROL, Cluster, ms, until, verdict

METERS, ROUNDS, STEP = 900 if CONTROL else 1500, 8, 60_000
c = Cluster(init=['--replica-label', 'replica', '--replica-interval', '1m'], opts={'g': '--gateway-buffer 128MiB'})
t0 = (ms() - 3_600_000) // STEP * STEP


def send(replica, meter, at):
    assert until(lambda: c.write(f'meter,cluster=east,device=m{meter},replica={replica} interval_kwh=1 {at}')[0] == 204, 30)


with ThreadPoolExecutor(16) as pool:
    for n in range(ROUNDS):
        for replica, offset in ('a', 1000), ('b', 31_000):
            list(pool.map(lambda meter: send(replica, meter, t0 + n * STEP + offset), range(METERS)))
time.sleep(2)

status, answer = c.query('sum(sum_over_time(meter_interval_kwh[1h]))', time=(t0 + ROUNDS * STEP) / 1000)
total = float(answer['data']['result'][0]['value'][1])
verdict(total > METERS * (ROUNDS + 2), f'{METERS * ROUNDS} readings of 1 kWh sum to {total:.0f}')
