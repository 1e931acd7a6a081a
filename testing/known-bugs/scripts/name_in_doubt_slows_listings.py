"""No one request or sender stops the others (P8).

A db has 10,000 hosts with 40 fields. 2,000 other hosts of that db spell those names in the other way, and clash with no series.
Each listing of metric names, as Grafana sends it, then looks up all 400,000 series. --control leaves those hosts out.
"""
import time
from lib import CONTROL, Cluster, ms, req, until, verdict

HOSTS, FIELDS = 10_000, 40
c = Cluster(n=(3, 1, 1, 1), regions=1, opts={'c': '--balance off'})
at = ms()


def write(lines):
    assert until(lambda: c.write('\n'.join(lines))[0] == 204, 60)


def scrape(n):
    fields = ','.join(f'usage_f{f}={n}' for f in range(FIELDS))
    for first in range(0, HOSTS, 2000):
        write([f'cpu,host=h{h},rack=r{h % 10} {fields} {at + n}' for h in range(first, first + 2000)])


def listing():
    start = time.time()
    answer = req(c.http('g1'), 'GET', '/api/v1/label/__name__/values', timeout=130)
    # On a slow machine the listing runs into the time limit of queries.
    assert answer[0] == 200 or '"errorType":"timeout"' in answer[1], answer
    return time.time() - start


listing()
scrape(0)
usual = min(listing() for _ in range(5))
assert c.post('/admin/flush')[0] == 200
if not CONTROL:
    write([f'cpu_usage,host=other{h} ' + ','.join(f'f{f}=1' for f in range(FIELDS)) + f' {at}' for h in range(2000)])
# A flush soon decides all names, so only the first listing after a scrape is sure to be slow.
firsts = []
for n in 1, 2, 3:
    scrape(n)
    firsts.append(listing())
seconds = sorted(firsts)[1]
verdict(seconds > max(.25, 5 * usual), f'the median listing after a scrape took {seconds:.2f} s, and before {usual:.2f} s')
