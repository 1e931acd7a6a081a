"""A topic holds at most about twice --topic-budget, plus the entries of regions that cannot flush.

The object store stops answering ONE log node, the one that leads the topics. Storage nodes reach it as before and keep
flushing, and `pinned_by` is empty. That log node deletes no more files, and its disk grows at the rate of the writes.

--control: the store answers that node with errors instead.
"""
import subprocess, time
from lib import CONTROL, Cluster, StoreProxy, bg, ms, verdict

TOPICS, BUDGET_MIB = 12, 2


class OwnLinks(Cluster):
    def command(self, id):
        link = links.get(id, self.proxy)
        return [word.replace(f':{self.proxy.port}', f':{link.port}') for word in super().command(id)]


c = OwnLinks(n=(3, 1, 1, 1), regions=12, s3=True, init=['--topics', str(TOPICS)], opts=dict(l=f'--topic-budget {BUDGET_MIB}MiB'), start=False)
links = {id: StoreProxy(c.port + 93 + i, c.port + 90) for i, id in enumerate(['l1', 'l2', 'l3'])}
c.up()
body = ''.join(f'm,site=s{s} text="{"x" * 2000}" {ms()}\n' for s in range(100))


def write():
    while True:
        c.write(body)
        time.sleep(.04)


def used_mib(id):
    return int(subprocess.run(['du', '-sm', f'{c.dir}/{id}'], capture_output=True, text=True).stdout.split()[0])


bg(write)
time.sleep(20)
leaders = [topic['leader'] for topic in c.get('/admin/topics')]
victim = max(links, key=leaders.count)
links[victim].rule = (lambda method, path: 503) if CONTROL else (lambda method, path: time.sleep(300))
most = 0
for _ in range(45):
    time.sleep(1)
    most = max(most, used_mib(victim))
print({id: used_mib(id) for id in links}, 'MiB; pinned_by:', [topic['pinned_by'] for topic in c.get('/admin/topics')])
verdict(most > 3 * TOPICS * BUDGET_MIB, f'{victim}, which leads {leaders.count(victim)} topics, held {most} MiB; all budgets together are {TOPICS * BUDGET_MIB} MiB')
