"""One of three gateways is left with a small part of a core. Senders that heed /ready must be quick again within 20 s.

Each request goes to the next gateway that was ready at its last check. In the control all three are starved, and none may leave.
"""
import itertools, os, time
from lib import CONTROL, DATA, Cluster, bg, ms, spawn, verdict

c = Cluster(n=(3, 2, 1, 3), regions=16)
gateways, turn, answers = ['g1', 'g2', 'g3'], itertools.count(), []
ready = set(gateways)
lines = ''.join(f'm,device=d{d} v={d % 97} TIME\n' for d in range(10_000))


def check(g):
    while True:
        (ready.add if c.ready(g) else ready.discard)(g)
        time.sleep(1)


def write():
    sent, choice = time.monotonic(), sorted(ready) or gateways
    status, _ = c.write(lines.replace('TIME', str(ms())), choice[next(turn) % len(choice)])
    answers.append((sent, time.monotonic() - sent, status))


def send(seconds):
    writes = []
    for _ in range(15 * seconds):
        writes.append(bg(write))
        time.sleep(1 / 15)
    return writes


for g in gateways:
    bg(check, g)
send(20)
loops = [spawn(['sh', '-c', 'while :; do :; done'], DATA + '/loops.log') for _ in range(40)]
*others, last = sorted(os.sched_getaffinity(0))
starved = gateways if CONTROL else ['g1']
for name, p in [*c.p.items(), *(('g1', loop) for loop in loops)]:
    spawn(['taskset', '-apc', ','.join(map(str, [last] if name in starved else others)), str(p.pid)], DATA + '/loops.log').wait()
began = time.monotonic()
for thread in send(30):
    thread.join()
late = [sum(took > .5 or status != 204 for sent, took, status in answers if at <= sent - began < at + 5) for at in range(-5, 30, 5)]
aside = [line.split(': ', 1)[1] for line in c.log('c1').splitlines() if 'BusyGateways' in line]
verdict(aside if CONTROL else sum(late[2:]) > 40, f'of 75 writes in each 5 s, from 5 s before, {late} were late or failed; the controller said {aside}')
