"""All log disks go back by a second while the region's leader is paused. Reads then lack an acknowledged write, with status 200.

Promised: a log that is behind its clients serves nothing, and pausing a process costs time, never a right answer (P6).
The manual leaves this case out of the fault model; the brief does not.
Happens: the log waits 1 s for its witness and goes on, and the region fails over. The script holds if the read fails instead.
"""
import os, shutil, subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1)
leader = c.regions()[0]['leader']
logs = ['l1', 'l2', 'l3']


def note():
    try:
        return open(c.store + '/log/progress/0', 'rb').read()
    except OSError:
        return None


now = ms()
time.sleep(3)
before = note()
assert c.write(f'm v=1 {now}')[0] == 204
until(lambda: note() != before, 15, .02)  # the next note of progress is then 10 s away
for id in logs:
    c.pause(id)
for id in logs:
    subprocess.run(['cp', '-a', '--sparse=always', f'{c.dir}/{id}', f'{c.dir}/{id}.snapshot'], check=True)
for id in logs:
    c.resume(id)
assert c.write(f'm v=2 {now + 1}')[0] == 204
c.pause(leader)
c.kill(*logs)
for id in [] if CONTROL else logs:
    shutil.rmtree(f'{c.dir}/{id}')
    os.rename(f'{c.dir}/{id}.snapshot', f'{c.dir}/{id}')
for id in c.ids:
    if not c.alive(id):
        c.start(id)
answer = until(lambda: (found := c.export('m_v'))[0] == 200 and found, 45)
short = bool(answer) and now + 1 not in answer[1].get('__name__=m_v', {})
meanwhile = c.write(f'm v=3 {now + 2}')[0]
c.resume(leader)
time.sleep(10)
verdict(short, f'1 and 2 were acknowledged; with {leader} paused the export gives {answer} and a write gets {meanwhile}; '
        f'10 s after it woke: {str(c.export("m_v"))[:300]}')
