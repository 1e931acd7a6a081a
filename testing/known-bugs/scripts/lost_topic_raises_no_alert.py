"""The alerts fire on their named faults, such as leaderless regions or topics after 30 s (deploy/alerts.yml).

SkerryTopicWithoutLeader reads a gauge of the topic's own replicas. When all of them are down there is no such series, and the rule is
silent. The regions still count as led, and the controller as active. So every write fails, and no critical alert fires.
The control leaves one log node up, which is the smaller fault, and the alert fires.
"""
import json, os, time
from lib import CONTROL, Cluster, DATA, ms, q, req, spawn, until, verdict

c = Cluster(n=(3, 1, 1, 1))
targets = [f'127.0.0.1:{c.http(id)}' for id in c.ids]
json.dump({'global': {'scrape_interval': '2s', 'evaluation_interval': '2s'}, 'rule_files': [os.path.abspath('deploy/alerts.yml')],
           'scrape_configs': [{'job_name': 'skerry', 'static_configs': [{'targets': targets}]}]}, open(DATA + '/prometheus.yml', 'w'))
spawn(['prometheus', f'--config.file={DATA}/prometheus.yml', f'--storage.tsdb.path={DATA}/tsdb', '--web.listen-address=127.0.0.1:9090'], DATA + '/prometheus.log')


def prometheus(path):
    status, text = req(9090, 'GET', '/api/v1/' + path)
    return json.loads(text)['data'] if status == 200 else None


def firing():
    return sorted({(alert['labels']['alertname'], alert['labels']['severity']) for alert in prometheus('alerts')['alerts'] if alert['state'] == 'firing'})


assert until(lambda: (found := prometheus('query?' + q(query='up == 1'))) and len(found['result']) == len(targets)), 'Prometheus does not scrape'
assert c.write(f'meter,id=1 kwh=1 {ms()}')[0] == 204
assert not firing(), firing()
c.kill(*['l1', 'l2'] + ([] if CONTROL else ['l3']))
began = time.monotonic()
critical = until(lambda: [name for name, severity in firing() if severity == 'critical'], 100, 1)
waited = time.monotonic() - began
status, text = c.write(f'meter,id=1 kwh=2 {ms()}')
assert status in (503, 504), (status, text)
verdict(not critical, f'{waited:.0f} s after the topic lost its leader, writes get {status} and the alerts that fire are {firing()}')
