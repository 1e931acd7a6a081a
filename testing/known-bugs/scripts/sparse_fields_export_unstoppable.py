"""docs/querying.md: a query stops on every node when its client leaves.

One series has 50,000 unflushed points, in lines that differ in which other fields they have. Its export takes time in the square of
that number, in a loop that never looks whether it is still wanted. So after the client has left, the storage node works on for minutes,
and each retry takes one more core. With --control all lines have the same fields.
"""
import os, time
from lib import CONTROL, Cluster, q, req, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts={'c': '--balance off'})
for first in range(0, 50000, 5000):
    assert c.write('\n'.join(f'event,k=a v={at},code{0 if CONTROL else at}=1 {at}' for at in range(first, first + 5000)))[0] == 204


def cpu_seconds():
    fields = open(f'/proc/{c.p["s1"].pid}/stat').read().rsplit(')', 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf('SC_CLK_TCK')


given_up = req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='event_v'), timeout=5)[0]
time.sleep(10)
before = cpu_seconds()
time.sleep(10)
busy = cpu_seconds() - before
verdict(busy > 3, f'the export got {given_up or "no answer in 5 s"}; from 10 to 20 s after its client left, the storage node used {busy:.1f} s of CPU')
