"""A gateway that has just started stores both replicas of an HA pair with their label, so `sum` is up to three times too large.

Promised (docs/writing.md, HA pairs): one replica is stored at a time, without the label. Where both are stored, as after a restart of
every gateway, they go into the one series, and "a `sum` stays right".

Here a gateway is restarted while the pair keeps sending, over an object store that takes 0.1 s a call. The gateway serves HTTP before
it has read the cluster's settings. It parses the first writes as if there were no replica label, holds them until it has joined, and
stores them as new series with `replica="a"` and `replica="b"`. For the next 5 minutes every sum counts those too.

--control: the senders wait for the gateway's /ready.
"""
import time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(s3=True, init=['--replica-label', 'replica', '--replica-interval', '1m'])
c.proxy.rule = lambda method, path: time.sleep(.1)
sending = True


def send(replica):
    while sending:
        if not CONTROL or c.ready('g1'):
            c.write(f'meter,cluster=east,job=meters,instance=m1,replica={replica} kw=100 {ms()}')
        time.sleep(.1)


def total():
    status, answer = c.query('sum(meter_kw)')
    return status == 200 and answer['data']['result'] and float(answer['data']['result'][0]['value'][1])


senders = [bg(send, replica) for replica in 'ab']
assert until(total) == 100
for restart in range(1, 4):
    c.terminate('g1')
    c.up()
    time.sleep(3)
    if (seen := until(total)) != 100:
        break
sending = False
series = sorted(c.export('meter_kw')[1])
verdict(seen != 100, f'after restart {restart}, sum(meter_kw) of one meter at 100 is {seen:.0f}, from {series}')
