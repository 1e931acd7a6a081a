"""Many senders overload one gateway. The metric behind SkerryWritesRefused ("... of writes get 503") and the dashboard must count their 503s.
In the control the 503s come from having no storage node."""
import collections, gzip, re
import time
from lib import CONTROL, Cluster, bg, ms, req, verdict

c = Cluster(n=(3, 1, 1, 1))
now = ms()
body = gzip.compress(''.join(f'meter,site=s{i % 50},device=d{i % 1000} kwh={i},volts=230 {now + i // 1000}\n' for i in range(10 if CONTROL else 40_000)).encode(), 1)
if CONTROL:
    c.kill('s1')
    time.sleep(5)


def send():
    return c.post('/write?precision=ms', body, headers={'Content-Encoding': 'gzip'})


senders = [bg(send) for _ in range(20 if CONTROL else 400)]
for sender in senders:
    sender.join()
statuses = collections.Counter(sender.result[0] for sender in senders)
print(collections.Counter(sender.result[1][:120] for sender in senders if sender.result[0] == 503))
time.sleep(2)
counted = float(re.search(r'^skerry_gateway_writes_total\{result="refused"\} (\S+)', req(c.http('g1'), 'GET', '/metrics')[1], re.M)[1])
verdict(counted < statuses[503] * .9, f'senders got {dict(statuses)}, and the gateway counted {counted:.0f} as refused')
