"""The empty answers of journal/ten-times.md and slow-nodes.md come from the load generator, and not from the store.

`skerry bench` spaces its timestamps by new batches, but 2% of the requests that it paces are resends and corrections.
So its newest point falls behind the clock by 2%, and leaves its queries' window of a minute after 50 minutes. This run
begins 57 s behind, to get there sooner, while regions move. The control is --orderly, which has no repeats.
"""
import time
from lib import CONTROL, Cluster, bg, verdict
import re

c = Cluster()
start = time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(round(time.time()) - 57))
bench = bg(c.run, 'bench', '--url', c.url(), '--series', '10k', '--batch', '100', '--rate', '100k', '--duration', '170s', '--start', start,
           '--queries-per-second', '20', '--moves-per-second', '1', '--no-check', '--json', *['--orderly'] * CONTROL)


def lag():
    ages = []
    for _ in range(10):
        status, answer = c.query('time() - max(timestamp({__name__=~".+_voltage"}))')
        assert status == 200 and answer['data']['result'], answer
        ages.append(float(answer['data']['result'][0]['value'][1]))
    return min(ages)


time.sleep(20)
early = lag()
time.sleep(140)
late = lag()
bench.join()
assert bench.result[0] == 0, bench.result
counts = re.findall(r'"\w*(?:empty|quer)\w*": ?\d+', bench.result[1], re.I)
verdict(late - early > 1.4, f'in 140 s the newest point went from {early:.1f} to {late:.1f} s old. The generator reports {counts}')
