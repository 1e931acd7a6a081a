"""Whatever input can grow is bounded in bytes (I9), and a merge runs "in a sixth of the spare heap" (docs/files.md).

A replica back-fills 260M samples of 130,000 series. Every second one is then corrected in the documented way, by a write without the replica label.
The files take 5 MB. The merge that settles them lists each run of overwritten points,
at 16 bytes for each and under no budget, so a default storage node runs out of heap.
--control writes the same number of points 1 ms later, so that none is overwritten.
"""
from lib import CONTROL, Cluster, ms, until, verdict
from concurrent.futures import ThreadPoolExecutor

DEVICES, FIELDS, TIMES = 1300, 100, 2000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'], small=False, opts=dict(c='--small --auto-split off', l='--small', g='--small'))
t0 = (ms() // 86_400_000 - 3) * 86_400_000
fields = lambda first, step: ','.join(f'{n:02}=1' for n in range(first, FIELDS, step))
samples = ''.join(f'm,d=@,replica=a {fields(0, 1)} {t0 + 1000 * n}\n' for n in range(TIMES)).encode()
corrections = ''.join(f'm,d=@ {fields(n % 2, 2)} {t0 + 1000 * n + CONTROL}\n' for n in range(TIMES)).encode()
for body in samples, corrections:
    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(lambda d: until(lambda: not c.alive('s1') or c.write(body.replace(b'@', b'%d' % d))[0] == 204, 60), range(DEVICES)))
    c.post('/admin/flush')
until(lambda: not c.alive('s1'), 90)
verdict(not c.alive('s1'), f'the storage node has exit code {c.p["s1"].returncode}: {c.log("s1").splitlines()[-1][-150:]}')
