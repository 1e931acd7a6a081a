"""No one request stops the others, and a write that is not admitted in 4 s gets 503.

A gzip body of 30 MB has 1.5 million empty members. It yields nothing, so no limit counts it, but it keeps the thread for large requests
of a --small gateway busy for 20 s, and another sender's ordinary write of 5 MB waits with no answer.
--control sends as many bytes in one member.
"""
import os, time
from lib import CONTROL, Cluster, bg, ms, until, verdict
import gzip

c = Cluster(n=(3, 1, 1, 1))
t = ms() - 3600_000
ordinary = '\n'.join(f'meter,site=s{i % 100},device=d{i % 1000} voltage=230.1 {t + i}' for i in range(90_000))
assert until(lambda: c.write(ordinary)[0] == 204)


def cpu_seconds():
    fields = open(f'/proc/{c.p["g1"].pid}/stat').read().rsplit(')', 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf('SC_CLK_TCK')


body = gzip.compress((b'#' * 999 + b'\n') * 30_000, 0) if CONTROL else gzip.compress(b'') * 1_500_000
before = cpu_seconds()
sender = bg(c.post, '/write', body, headers={'Content-Encoding': 'gzip'})
until(lambda: not sender.is_alive() or cpu_seconds() - before > 2)
began = time.monotonic()
status = c.write(ordinary, timeout=35)[0]
waited = time.monotonic() - began
sender.join()
busy = cpu_seconds() - before
verdict(busy > 5 and (waited > 4 or status != 204), f'a body of {len(body)} bytes got {sender.result[0]}, and the gateway used {busy:.1f} s of CPU; '
        f'an ordinary write behind it got {status or "no answer"} after {waited:.1f} s')
