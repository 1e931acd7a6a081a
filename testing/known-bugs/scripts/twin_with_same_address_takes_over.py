"""A second process with the --id of one that answers is refused (docs/deploying.md: Identity).

The start asks the running process only if its advertised address differs from the newcomer's own. A settings file that was copied
to a second machine has the same `id` and the same `advertise`, so nothing is asked: the newcomer takes the id, and the healthy
node ends with code 1. Here 127.0.0.2 stands for the second machine.
The control gives the twin an --advertise of its own, and it is refused.
"""
import time
from lib import BIN, CONTROL, Cluster, ms, spawn, until, verdict

c = Cluster(n=(3, 1, 1, 1), opts={'s1': '--advertise 127.0.0.1'})
now = ms()
assert c.write(f'meter,id=1 kwh=1 {now}')[0] == 204
port = c.http('s1')
twin = spawn([BIN, 'storage', '--id', 's1', '--store', c.store, '--dir', c.dir + '/twin', '--small', '--listen', f'127.0.0.2:{port}',
              '--advertise', '127.0.0.2' if CONTROL else '127.0.0.1'], c.dir + '/logs/twin.log')
assert c.ready('s1')
until(lambda: twin.poll() is not None or not c.alive('s1'), 75)
time.sleep(3)
refusal = c.log('twin').strip().splitlines()[-1]
if twin.poll() is not None:
    assert 's1' in refusal, refusal
writes = [c.write(f'meter,id=1 kwh=2 {now + 1 + i}')[0] for i in range(3 if twin.poll() is None else 1)]
verdict(twin.poll() is None or not c.alive('s1'),
        f'the twin {"runs" if twin.poll() is None else "ended: " + refusal}; the healthy s1 '
        f'{"runs" if c.alive("s1") else "ended with code %d: %s" % (c.p["s1"].returncode, c.log("s1").strip().splitlines()[-1])}; writes then got {writes}')
