"""Promised: the lookback "holds for the whole cluster", and restarting a process costs time, never a
right answer (P6).

A gateway takes queries before it has the cluster's settings. Such a query takes the built-in
lookback of 5 minutes, waits for the routes, and is then answered with status 200. With meters that
report every 15 minutes, sum() leaves most of them out.

The gateway is restarted while clients keep asking, as in a rolling restart. Nothing else fails;
the object store takes 100 ms a call, as S3 may. In the control the clients wait for /ready.
"""
import time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), s3=True)
assert c.post('/admin/lookback?period=20m')[0] == 200
now = ms()
assert c.write('\n'.join(f'meter,id=m{i} kw=1 {now - i * 60_000 - 1000}' for i in range(15)))[0] == 204
answers, stop = [], False


def ask():
    while not stop:
        if not CONTROL or c.ready('g1'):
            status, answer = c.query('sum(meter_kw)', time=now / 1000)
            if status == 200:
                answers.append(answer['data']['result'][0]['value'][1])
        time.sleep(.02)


assert c.query('sum(meter_kw)', time=now / 1000)[1]['data']['result'][0]['value'][1] == '15'
c.proxy.rule = lambda method, path: time.sleep(.1)
clients = [bg(ask) for _ in range(4)]
for _ in range(5):
    c.terminate('g1')
    c.start('g1')
    assert until(lambda: c.ready('g1'))
    time.sleep(1)
stop = True
wrong = [each for each in answers if each != '15']
verdict(bool(wrong), f'over 5 restarts, {len(wrong)} of {len(answers)} answers with status 200 were not 15: {sorted(set(wrong))}')
