"""How long a panel over 1.5M series takes alone, beside rules of the fleet, and beside other work on the node's cores.

--control leaves the rules and the other work out.
"""
import os, statistics, sys, time
from lib import CONTROL, Cluster, bg, ms, q, spawn, verdict

c = Cluster(n=(3, 1, 1, 1), regions=24, small=False, init=['--partition-by', 'site'],
            opts={'s': '--write-buffer 1GiB --query-parallelism 2', 'l': '--small', 'c': '--small', 'g': '--heap 500MiB'})
now = ms()
for first in range(0, 1_500_000, 50_000):
    assert c.write(''.join(f'm,site=s{d // 100},zone=z{d // 2000},device=d{d} v={d % 97} {now}\n' for d in range(first, first + 50_000)))[0] == 204


def ask(agent):
    began = time.monotonic()
    status, text = c.post('/api/v1/query?' + q(query='min by (zone) (min_over_time(m_v[1m]))', time=now / 1000 + 1), timeout=130, headers={'User-Agent': agent})
    assert status == 200, text
    return time.monotonic() - began


def board():
    panels = [bg(ask, 'Grafana/11.2.0') for _ in range(4)]
    for panel in panels:
        panel.join()
    return max(panel.result for panel in panels)


def rules():
    while asking:
        waits.append(ask('Go-http-client/1.1'))


for _ in range(8):
    board()
alone = statistics.median(board() for _ in range(5))
asking, waits = not CONTROL, []
threads = [bg(rules) for _ in range(4)]
time.sleep(1)
beside_rules = statistics.median(board() for _ in range(2))
asking = False
for thread in threads:
    thread.join()
busy = [] if CONTROL else [spawn([sys.executable, '-c', 'while True: pass'], os.devnull) for _ in os.sched_getaffinity(0)]
beside_work = statistics.median(board() for _ in range(3))
verdict(max(beside_rules, beside_work) > 4 * alone,
        f'a board of four panels took {alone:.2f} s alone, {beside_rules:.2f} s beside four rules (which took {statistics.median(waits or [0]):.2f} s each), and {beside_work:.2f} s beside a busy thread on each core')
