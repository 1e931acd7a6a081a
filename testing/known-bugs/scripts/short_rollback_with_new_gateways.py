"""All log disks go back by a second in a restart of the whole cluster, whose gateway gets an empty directory. An acknowledged write is gone, and nothing says so.

Promised: an acknowledged write is durable (B1), and a process that returns with an old disk never gives a wrong answer (P6).
The manual leaves this case out of the fault model. The script holds if the read fails instead. --control restarts on the latest disks.
"""
import os, shutil, subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
logs = ['l1', 'l2', 'l3']


def note():
    try:
        return open(c.store + '/log/progress/0', 'rb').read()
    except OSError:
        return None


now = ms()
time.sleep(3)
before = note()
assert until(lambda: c.write(f'm v=1 {now}')[0] == 204)
until(lambda: note() != before, 15, .02)  # the next note of progress is then 10 s away
for id in logs:
    c.pause(id)
for id in logs:
    subprocess.run(['cp', '-a', '--sparse=always', f'{c.dir}/{id}', f'{c.dir}/{id}.snapshot'], check=True)
for id in logs:
    c.resume(id)
assert c.write(f'm v=2 {now + 1}')[0] == 204
c.down()
for id in [] if CONTROL else logs:
    shutil.rmtree(f'{c.dir}/{id}')
    os.rename(f'{c.dir}/{id}.snapshot', f'{c.dir}/{id}')
shutil.rmtree(c.dir + '/g1')
for id in c.ids:
    c.start(id)
answer = until(lambda: (found := c.export('m_v'))[0] == 200 and found, 60)
short = bool(answer) and now + 1 not in answer[1].get('__name__=m_v', {})
verdict(short, f'1 and 2 were acknowledged; the export gives {answer}; problems: {c.get("/admin/problems")}')
