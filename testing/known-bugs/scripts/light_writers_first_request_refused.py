"""A flooded region slows its heavy senders, and "senders under a tenth of its bytes never wait".

A flood over many series outruns a slow store, and uses up --spill. Light writers come from the same address, as behind a proxy, with requests of the same size.
Each one's first request is taken for the flood's and refused. --control sends them from another loopback address.
"""
import http.client, os, threading, time
from lib import CONTROL, Cluster, bg, ms, verdict
import itertools

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--write-buffer 32MiB --spill 1MiB --store-upload-limit 128KiB', c='--balance off'))
serial, refused, start = itertools.count(), threading.Event(), ms() - 86400_000
rows = lambda device: '\n'.join(f'event,device={device} text="{os.urandom(500).hex()}" {start + next(serial)}' for _ in range(10))


def flood():
    while True:
        if c.write(rows(f'd{next(serial) % 997}'))[0] == 503:
            refused.set()


def light(device):
    connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60, source_address=('127.0.0.2' if CONTROL else '127.0.0.1', 0))
    began = time.monotonic()
    connection.request('POST', '/write?precision=ms', rows(device))
    return connection.getresponse().status, round(time.monotonic() - began, 1)


for _ in range(16):
    bg(flood)
assert refused.wait(90)
answers = [time.sleep(1) or light(f'light{n}') for n in range(4)]
verdict(sum(status != 204 for status, _ in answers) >= 2, f'four writers, of one request of 10 KB each, got (status, seconds) {answers}')
