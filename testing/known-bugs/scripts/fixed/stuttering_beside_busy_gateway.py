"""A storage node that stutters is never set aside while a gateway on its machine is short of CPU.

Promised (P8): a stuttering storage node is set aside within 10 s.
Happens: the gateway makes the whole machine count as busy, which excuses the storage node, though it has cores to spare.
The gateway shares one core with busy loops. --control has no busy loops.
"""
import os, time
from lib import CONTROL, DATA, Cluster, bg, ms, spawn, until, verdict

c = Cluster(n=(3, 4, 1, 1), regions=4, opts={'c': '--balance off --auto-split off'})
write = lambda: c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(60)))[0] == 204
assert until(write)
victim = c.regions()[0]['leader']
state = lambda: next(n['state'] for n in c.get('/admin/nodes') if n['id'] == victim)
loops = [spawn(['sh', '-c', 'while :; do :; done'], DATA + '/loops.log') for _ in range(0 if CONTROL else 6)]
*others, last = sorted(os.sched_getaffinity(0))
for name, p in [*c.p.items(), *(('g', loop) for loop in loops)]:
    cores = [last] if name.startswith('g') else others
    spawn(['taskset', '-apc', ','.join(map(str, cores)), str(p.pid)], DATA + '/loops.log').wait()


def keep_writing():
    while True:
        write()


def stutter():
    while True:
        c.pause(victim)
        time.sleep(.63)
        c.resume(victim)
        time.sleep(.07)


for _ in range(8):
    bg(keep_writing)
time.sleep(10)
began = time.monotonic()
bg(stutter)
aside = until(lambda: state() in ('slow', 'down', 'sick'), 40)
took = time.monotonic() - began
verdict(took > 20, f'{victim} stuttered for {took:.0f} s and is {"set aside" if aside else "not set aside"}')
