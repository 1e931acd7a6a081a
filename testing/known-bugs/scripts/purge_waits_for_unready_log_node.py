"""A purge that a node holds up stays `purging` with the cause, and `--purge` fails with that cause (docs/removing.md: The purge).

A log node that is not ready wipes nothing, and the caller is answered only if every node that is behind is down. So while a log node is cut
from its peers but heard by the controller, `--purge` says nothing for 10 minutes, and then "it goes on".
The control kills that node in place of cutting it off.
"""
import subprocess
from lib import CONTROL, Cluster, ms, until, verdict


class Cuttable(Cluster):
    def command(self, id):
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]


c = Cuttable(n=(3, 1, 1, 1))
assert c.write('\n'.join(f'meter,customer={i} kwh=1 {ms()}' for i in range(10)))[0] == 204
topic = until(lambda: [topic for topic in c.get('/admin/topics') if len(topic['in_sync']) == 3])[0]
victim = next(id for id in topic['replicas'] if id != topic['leader'])
if CONTROL:
    c.kill(victim)
else:
    rules = ''.join(f'meta skgid {c.http(a)} tcp dport {c.http(b) + 1} drop; ' for a in topic['replicas'] for b in topic['replicas'] if victim in (a, b))
    subprocess.run(['nft', 'table inet cut { chain out { type filter hook output priority 0; ' + rules + '}; }'], check=True)
assert until(lambda: not c.ready(victim), 30)
assert c.delete('{customer="7"}')[0] == 204
status, text = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=90)
state = next(node['state'] for node in c.get('/admin/nodes') if node['id'] == victim)
listed = [(delete['state'], delete['waiting_for']) for delete in c.get('/admin/deletes')]
verdict(status == 0, f'with {victim} {state}, the purge got {f"{status} {text.strip()}" if status else "no answer in 90 s"}; the delete is {listed}')
