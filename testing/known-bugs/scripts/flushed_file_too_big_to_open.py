"""P3 and P8: a read includes every acknowledged write, and no one sender stops the others.

One sender writes 200,000 fields with names of 1,000 bytes, in ten legal requests, one after another. No fault is needed.
The flush puts them in one file, whose index repeats every ninth name. Opening a file reserves twelve times its index, which is
more than any query may have. From then on every read that overlaps the file's time gets 422, whichever series it asks for.
The storage node has the brief's write buffer of 2 GiB. With --control the names have 100 bytes.
"""
from lib import CONTROL, Cluster, ENV, ms, until, verdict

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Cluster(n=(3, 1, 1, 1), regions=1, small=False, opts={'s': '--write-buffer 2GiB', 'c': '--balance off'})
now = ms()
assert c.write(f'plain,k=a v=1 {now}')[0] == 204
for request in range(10):
    body = '\n'.join('wide,k=b ' + ','.join(f'{field:05}_{line}_{request}_'.ljust(100 if CONTROL else 1000, 'x') + '=0' for field in range(10000))
                     + f' {now}' for line in range(2))
    assert until(lambda: c.write(body)[0] != 503, 60, 1)


def reads():
    return c.export('plain_v{k="a"}'), c.query('plain_v{k="a"}', time=now / 1000)


before = reads()
assert c.post('/admin/flush')[0] == 200
until(lambda: all(status == 200 for status, _ in reads()), 20, 2)
after = reads()
verdict(after != before, f'a series of one point was read with {[status for status, _ in before]} before the flush, and after it: {after}')
