"""`skerry drain` of a log node returns when every replica has moved, after which the runbook has it stopped.

The drain returns once the removal is in the topic's log. The removal counts only when it is in the object store too. Here the store has an
outage that begins between the two. The drain succeeds, and the node is stopped, as the runbook says. One other log node restarts, on
its own disk, and the store returns. The removal is called off, and the topic waits for good for the node that is gone.

--control: the outage begins after the removal is stored.
"""
import threading, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(4, 1, 1, 1), s3=True, init=['--topics', '1'], opts=dict(c='--balance off'))
topic = lambda: (c.get('/admin/topics') or [{}])[0]
assert c.write(f'm v=1 {ms()}')[0] == 204
assert until(lambda: sorted(topic()['in_sync']) == ['l1', 'l2', 'l3']), topic()
leader = topic()['leader']
drained, restarted = [id for id in ('l1', 'l2', 'l3') if id != leader]
changes, outage = [], threading.Event()


def rule(method, path):
    """The first change of members adds l4 as a learner, and the second removes the drained node."""
    if method == 'PUT' and '/log/members/' in path and path not in changes:
        changes.append(path)
        if len(changes) == 2 and not CONTROL:
            outage.set()
    return 503 if outage.is_set() else None


c.proxy.rule = rule
drain = bg(c.run, 'drain', drained, '--url', c.url())
drain.join(30)
assert len(changes) >= 2, changes
if drain.is_alive() or drain.result[0]:
    verdict(False, f'the drain did not succeed while the removal could not be stored: {drain.result}')
if CONTROL:
    time.sleep(3)
    outage.set()
print('drain:', drain.result, topic())
c.terminate(drained)
c.terminate(restarted)
time.sleep(5)
c.proxy.rule = lambda method, path: None
c.start(restarted)

served = until(lambda: c.write(f'm v=2 {ms()}')[0] == 204, 90, 1)
if not served:
    print(restarted, 'logs:', c.log(restarted).splitlines()[-1], '\nproblems:', c.get('/admin/problems'))
    assert c.alive(restarted)
verdict(not served, f'{drained} was drained with exit 0 and stopped; after the outage and a restart of {restarted}, ' +
        ('writes resumed' if served else 'no write was acknowledged in 90 s'))
