"""No one request or sender stops the others. Legal input must not crash a node.

Sixty legal requests of 3 MB, whose field names have 1,000 bytes, wait while a storage node pauses, and are then admitted in one tick.
A part is closed by the size of its rows alone, without their field names, so they all go into one message. That is over the
network's limit of 128 MiB, and the gateway exits. With --control the names have 20 bytes.
"""
import time
from lib import CONTROL, Cluster, ENV, bg, until, verdict

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Cluster(n=(3, 1, 1, 1), regions=1, small=False, opts={'c': '--balance off'})
bodies = [('wide,k=a ' + ','.join(f'{field:04}_{request}_'.ljust(20 if CONTROL else 1000, 'x') + '=0' for field in range(3000)) + ' 1000').encode()
          for request in range(60)]
for attempt in range(3):  # On a busy machine too few may be parsed in time.
    assert until(lambda: c.write('plain,k=a v=1 1000')[0] == 204)
    c.pause('s1')  # Any wait will do. A write that is 2 s old closes its region until it is answered.
    bg(c.write, 'plain,k=a v=2 2000')
    time.sleep(2.5)
    senders = [bg(c.write, body) for body in bodies]
    time.sleep(3)
    c.resume('s1')
    answers = sorted({sender.join() or sender.result[0] for sender in senders})
    time.sleep(2)
    if dead := {id: c.p[id].returncode for id in c.ids if not c.alive(id)}:
        break
for id in dead:
    print(id, *[line for line in c.log(id).splitlines() if 'Error' in line or 'ERROR' in line or 'Exception' in line][-3:], sep='\n  ')
verdict(bool(dead), f'the requests got {answers}; nodes that exited, with their codes: {dead}')
