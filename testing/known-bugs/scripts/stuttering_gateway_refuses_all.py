"""Pausing a process costs time (P6). A request gets 503 when it is unadmitted after 4 s, and a pause under 3 s "fits in" a write's deadlines.

A gateway stands still for 1.1 s in every 2 s, as under long collections or a CPU quota. In between it runs for 0.9 s and answers all that waits.
It adds the pauses up all the same, and from the third on takes every write for as old as the first pause, so it stores nothing more.

--control: it runs for 2 s between the pauses.
"""
import time
from lib import CONTROL, Cluster, bg, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
for _ in range(50):
    assert c.write(f'm v=1 {ms()}')[0] == 204


def stutter():
    for _ in range(10):
        c.pause('g1')
        time.sleep(1.1)
        c.resume('g1')
        time.sleep(2 if CONTROL else .9)


fault, answers = bg(stutter), []
while fault.is_alive():
    sent = time.monotonic()
    status, text = c.write(f'm v=1 {ms()}')
    answers.append((status, sent, time.monotonic(), text))
    time.sleep(.05)
stored = [answers[0][1]] + [a[2] for a in answers if a[0] == 204] + [answers[-1][2]]
gap = max(b - a for a, b in zip(stored, stored[1:]))
refused = [a for a in answers if a[0] != 204]
verdict(gap > 10, f'{len(refused)} of {len(answers)} writes were refused {[a[3] for a in refused[:1]]}. None was stored for {gap:.1f} s. The slowest answer took {max(a[2] - a[1] for a in answers):.1f} s')
