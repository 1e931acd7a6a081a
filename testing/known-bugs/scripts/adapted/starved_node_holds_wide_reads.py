"""One of four storage nodes is left with a fifth of a core. Rules of the whole fleet must be quick again within 20 s, with no failover.

It shares one core with four busy loops. --control has no busy loops.
"""
import os, time
from lib import CONTROL, DATA, Cluster, bg, ms, q, spawn, verdict

c = Cluster(n=(3, 4, 1, 1), regions=320, small=False, init=['--partition-by', 'site'],
            opts={'s': '--write-buffer 128MiB --query-parallelism 2', 'l': '--small', 'c': '--small', 'g': '--heap 500MiB'})
fleet = ''.join(f'm,site=s{d // 50},zone=z{d // 2000},device=d{d} v={d % 97} TIME\n' for d in range(100_000))
answers = []


def write():
    while True:
        c.write(fleet.replace('TIME', str(ms())))
        time.sleep(2)


def rule():
    sent = time.monotonic()
    status, _ = c.post('/api/v1/query?' + q(query='min by (zone) (min_over_time(m_v[10s]))', time=time.time()), timeout=40)
    answers.append((sent, time.monotonic() - sent, status))


def ask(seconds):
    rules = []
    for _ in range(5 * seconds):
        rules.append(bg(rule))
        time.sleep(.2)
    return rules


def waits(since, until):
    found = sorted(took for sent, took, _ in answers if since <= sent - began < until)
    return found[len(found) // 2], found[-1]


bg(write)
ask(40)
loops = [spawn(['sh', '-c', 'while :; do :; done'], DATA + '/loops.log') for _ in range(0 if CONTROL else 4)]
*others, last = sorted(os.sched_getaffinity(0))
for name, p in [*c.p.items(), *(('s1', loop) for loop in loops)]:
    spawn(['taskset', '-apc', ','.join(map(str, [last] if name == 's1' else others)), str(p.pid)], DATA + '/loops.log').wait()
began = time.monotonic()
for thread in ask(50):
    thread.join()
print('median and longest wait by 5 s, from 10 s before:', ', '.join('%.2f %.2f' % waits(at, at + 5) for at in range(-10, 50, 5)))
failed = sum(status != 200 for _, _, status in answers)
verdicts = [line for line in c.log('c1').splitlines() if 'storage node' in line and (' is down' in line or ' is slow' in line)]
median, longest = waits(20, 50)
verdict(failed or verdicts or longest > 2,
        f'from 20 s on, rules took {median:.2f} s and at most {longest:.2f}; {failed} failed; '
        f's1 leads {sum(r["leader"] == "s1" for r in c.regions())} regions; verdicts: {verdicts}')
