"""Exports that are read slowly break off when writes go on beside them, with no fault anywhere.

An export has no limit on its time (docs/querying.md). Each export begins while a buffer holds some of its points, and its client
reads 250 KB a second. The control has no writes meanwhile.
"""
import socket
import http.client, http.server, os, threading, time
from lib import CONTROL, Cluster, bg, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts={'s': '--write-buffer 64MiB --scan-memory 400MiB --heap 900MiB', 'c': '--auto-split off'})
t0, ROWS = ms() - 100_000, 700


def fill(n):
    for part in range(7):
        lines = ''.join(f'log{n},k={k % 10} text="{os.urandom(5000).hex()}" {t0 + k}\n' for k in range(part * 100, part * 100 + 100))
        assert until(lambda: c.write(lines)[0] == 204, 60)


def begin(n):
    connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 262144)
    connection.sock.connect(('127.0.0.1', c.http('g1')))
    connection.request('GET', '/api/v1/export?' + q(match='{__name__=~"log.+"}'))
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return bg(read, response)


def read(response):
    try:
        while response.read(65536):
            hurry.wait(.25)
        return 'whole'
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__


hurry, readers = threading.Event(), []
for n in range(3):
    fill(n)
for n in range(3, 19):
    if CONTROL:
        time.sleep(2)
    else:
        fill(n)
    readers.append(begin(n))
hurry.set()
for reader in readers:
    reader.join()
ends = [reader.result for reader in readers]
verdict(any(end != 'whole' for end in ends), f'16 exports ended so: {ends}; the gateway says {[line.split("export: ")[-1][:200] for line in c.log("g1").splitlines() if "Broke off" in line]}')
