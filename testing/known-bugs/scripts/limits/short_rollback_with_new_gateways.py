"""A short rollback of all log disks goes unseen if every witness is gone too. The cluster is then as it was at the snapshot, and the latest disks still give the later writes.

All log disks go back by a second in a restart of the whole cluster, whose gateway gets an empty directory. --control restarts on the latest disks.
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
    os.rename(f'{c.dir}/{id}', f'{c.dir}/{id}.latest')
    os.rename(f'{c.dir}/{id}.snapshot', f'{c.dir}/{id}')
shutil.rmtree(c.dir + '/g1')
for id in c.ids:
    c.start(id)
answer = until(lambda: (found := c.export('m_v'))[0] == 200 and found, 60)
stored = answer and answer[1]['__name__=m_v']
if CONTROL:
    verdict(stored != {now: 1, now + 1: 2}, f'the export gives {stored}')
# A note of progress may have been stored after all. The topic then rightly serves nothing.
verdict(stored not in (None, {now: 1}) or not c.has_unflushed(now + 1, *(id + '.latest' for id in logs)),
        f'1 and 2 were acknowledged; the export gives {stored}, and only the latest disks should have 2')
