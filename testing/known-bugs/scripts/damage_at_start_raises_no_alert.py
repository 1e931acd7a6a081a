"""The alerts fire on their named faults: SkerryLogDamaged when a log node "has found damaged records on its disk" (deploy/alerts.yml).

Only reads and scrubs count damage. A node that finds its journal damaged as it starts, as after a crash, logs a warning and repairs itself,
and skerry_log_damaged_total stays 0. So the disk that the runbook says to watch and replace raises no alert.
The control does the same damage under the running node, whose scrub finds it.
"""
import json, os, time
from lib import CONTROL, Cluster, DATA, ms, q, req, spawn, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1))
targets = [f'127.0.0.1:{c.http(id)}' for id in c.ids]
json.dump({'global': {'scrape_interval': '2s', 'evaluation_interval': '2s'}, 'rule_files': [os.path.abspath('deploy/alerts.yml')],
           'scrape_configs': [{'job_name': 'skerry', 'static_configs': [{'targets': targets}]}]}, open(DATA + '/prometheus.yml', 'w'))
spawn(['prometheus', f'--config.file={DATA}/prometheus.yml', f'--storage.tsdb.path={DATA}/tsdb', '--web.listen-address=127.0.0.1:9090'], DATA + '/prometheus.log')


def prometheus(path):
    status, text = req(9090, 'GET', '/api/v1/' + path)
    return json.loads(text)['data'] if status == 200 else None


def raised():
    """Pending or firing."""
    return sorted({alert['labels']['alertname'] for alert in prometheus('alerts')['alerts']})


assert until(lambda: (found := prometheus('query?' + q(query='up == 1'))) and len(found['result']) == len(targets)), 'Prometheus does not scrape'
now = ms()
for k in range(100):
    assert c.write('\n'.join(f'meter,id={i} kwh={k} {now + k}' for i in range(100)))[0] == 204
time.sleep(5)
assert not raised(), raised()

if not CONTROL:
    c.kill('l3')
with open(max(glob.glob(c.dir + '/l3/data/journal-*'), key=os.path.getmtime), 'r+b') as journal:
    used = len(journal.read().rstrip(b'\0'))
    assert used > 20_000, used
    journal.seek(used // 2)
    journal.write(b'\xff' * 256)
c.up()
assert until(lambda: 'damage' in c.log('l3').lower() or 'SkerryLogDamaged' in raised(), 150), 'the node did not notice'
alerted = until(lambda: 'SkerryLogDamaged' in raised(), 30, 1)
said = [line.split(': ', 1)[1] for line in c.log('l3').splitlines() if 'damage' in line.lower()][:1]
counter = [line for line in req(c.http('l3'), 'GET', '/metrics')[1].splitlines() if line.startswith('skerry_log_damaged_total')]
verdict(not alerted, f'l3 logged {said} and has {counter}; the alerts are {raised()}')
