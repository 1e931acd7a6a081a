"""A move stops a region's writes for 22 s at a gateway that reaches everything but the log nodes.

Promised (B5): a moving region stops taking writes for at most 10 seconds. The gateway holds its lease from the store, and stays ready.
The region moves to a node that has led nothing so far, and whose clock is a minute ahead. The control cuts no link.
"""
import collections, glob, os, subprocess, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, opts=dict(c='--balance off'), start=False)
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
for id in 's1', 's2':
    c.env_of[id] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME='+60',
                        FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
group = os.getgid()
os.setgid(2000)  # tells the gateway's packets from the others'
c.start('g1')
os.setgid(group)
c.up()
now, answers = ms(), []
assert until(lambda: c.write(f'm v=1 {now}')[0] == 204)
if not CONTROL:
    ports = ', '.join(str(c.http(id) + 1) for id in ('l1', 'l2', 'l3'))
    nft('table inet cut { chain out { type filter hook output priority 0; meta skgid 2000 tcp dport { %s } drop; }; }' % ports)
end = time.monotonic() + 12


def write(k):
    while (began := time.monotonic()) < end:
        answers.append((c.write(f'm,k={k} v=1 {now}')[0], time.monotonic() - began, time.monotonic()))


writers = [bg(write, k) for k in range(8)]
time.sleep(7)
assert c.ready('g1')
moved = c.post('/admin/regions/0/move?to=' + ('s2' if c.regions()[0]['leader'] == 's1' else 's1'))
assert moved[0] == 200, moved
time.sleep(1.5)
began = time.monotonic()
assert until(lambda: c.write(f'later v=1 {now}')[0] == 204)
waited = time.monotonic() - began
for writer in writers:
    writer.join()
slowest = max(took for _, took, _ in answers)
verdict(max(waited, slowest) > 10, f'answers: {dict(collections.Counter(status for status, _, _ in answers))}; the slowest took {slowest:.1f} s; '
        f'a writer that began 1.5 s after the move got its first 204 after {waited:.1f} s')
