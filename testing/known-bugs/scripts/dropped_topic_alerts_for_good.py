"""The alerts fire on their named faults (deploy/alerts.yml, docs/runbook.md: Alerts).

A topic whose regions are all split is dropped. Its log nodes go on exporting skerry_log_leader{topic} = 0, so the critical
SkerryTopicWithoutLeader fires on a healthy cluster until every one of them is restarted. Its remedy is "lost quorum".
The control splits a region whose topic keeps another.
"""
import json, os, time
from lib import CONTROL, Cluster, DATA, ms, q, req, spawn, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=4, init=['--topics', '2'])
targets = [f'127.0.0.1:{c.http(id)}' for id in c.ids]
json.dump({'global': {'scrape_interval': '2s', 'evaluation_interval': '2s'}, 'rule_files': [os.path.abspath('deploy/alerts.yml')],
           'scrape_configs': [{'job_name': 'skerry', 'static_configs': [{'targets': targets}]}]}, open(DATA + '/prometheus.yml', 'w'))
spawn(['prometheus', f'--config.file={DATA}/prometheus.yml', f'--storage.tsdb.path={DATA}/tsdb', '--web.listen-address=127.0.0.1:9090'], DATA + '/prometheus.log')


def prometheus(path):
    status, text = req(9090, 'GET', '/api/v1/' + path)
    return json.loads(text)['data'] if status == 200 else None


assert until(lambda: (found := prometheus('query?' + q(query='up == 1'))) and len(found['result']) == len(targets)), 'Prometheus does not scrape'
assert c.write('\n'.join(f'meter,id={i} kwh=1 {ms()}' for i in range(100)))[0] == 204
of_topic_1 = [region['id'] for region in c.regions() if region['topic'] == 1]
assert len(of_topic_1) == 2, of_topic_1
for id in of_topic_1[:1] if CONTROL else of_topic_1:
    assert c.post(f'/admin/regions/{id}/split')[0] == 200
assert until(lambda: (1 in [topic['id'] for topic in c.get('/admin/topics')]) == CONTROL), 'topic 1 was not dropped'

time.sleep(60)
topics = c.get('/admin/topics')
assert all(topic['leader'] and len(topic['in_sync']) == 3 for topic in topics) and c.get('/admin/problems') == [], topics
assert c.write('\n'.join(f'meter,id={i} kwh=2 {ms()}' for i in range(100)))[0] == 204
firing = [(alert['labels']['alertname'], alert['annotations']['summary']) for alert in prometheus('alerts')['alerts']
          if alert['state'] == 'firing' and alert['labels']['severity'] == 'critical']
verdict(bool(firing), f'a minute after the splits, with the topics {[topic["id"] for topic in topics]} all led and no problem listed, the critical alerts are {firing}')
