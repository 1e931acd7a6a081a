"""Both copies of a sample get 204 and neither is stored, with one gateway and no fault, because of how the replicas cut their batches.

Promised (docs/writing.md, HA pairs): both copies of a sample can be left out only if every gateway that knew an election stops.
P1 holds for one copy of a pair's sample.

Both replicas have the same `cluster`, and send the same seven series at the same times, in batches of two. A batch is judged by the
labels that its rows happen to share, so one pair has several elections at once. a's copy of one sample is judged by an election that
b has won, and b's copy by one that a has won. It repeats in every round for as long as no batch mixes more series.

--control: both replicas cut their batches alike.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

STEP, ROUNDS = 15_000, 8
c = Cluster(init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = (ms() - 3_600_000) // STEP * STEP
# Each series is a site and a phase. Each replica sends every series once a round.
A = [['s2 L1', 's3 L1'], ['s1 L1', 's1 L4'], ['s1 L2', 's1 L3'], ['s4 L1']]
B = A if CONTROL else [['s1 L2', 's1 L3'], ['s1 L1', 's4 L1'], ['s2 L1', 's3 L1'], ['s1 L4']]


def send(replica, batch, n):
    lines = ['meter,cluster=east,replica=%s,site=%s,phase=%s kwh=%d %d' % (replica, *each.split(), n, t0 + n * STEP) for each in batch]
    status, text = c.write('\n'.join(lines))
    assert status == 204, (status, text)


for n in range(ROUNDS):
    for first, second in zip(A, B):
        send('a', first, n)
        send('b', second, n)
    time.sleep(.6)
time.sleep(3)

status, series = c.export('meter_kwh')
assert status == 200, series
stored = sum(map(len, series.values()))
absent = [each for batch in A for each in batch if not any('phase=%s,site=%s' % tuple(each.split()[::-1]) in key for key in series)]
verdict(stored < 7 * ROUNDS, f'{stored} of {7 * ROUNDS} samples are stored, though both replicas got 204 for all; wholly absent: {absent}')
