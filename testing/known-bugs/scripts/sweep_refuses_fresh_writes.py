"""Pauses of under 3 s, with time to run between them, refuse no write (docs/promises.md; journal/bug-stuttering_gateway_refuses_all.md).

A gateway shares a core with busy processes, and many clients connect anew for each write. It is stopped for 1.2 s in every 3.7 s. Each sweep then spans
three pauses or more, which add up to over 3 s, and the next sweep begins at once. So fresh writes get 503, also on connections that are kept alive and
read promptly, for as long as this goes on.

--control: no clients that connect anew, so a sweep ends before the next pause.
"""
import collections, http.client, os, resource, socket, struct, sys, time
from lib import CONTROL, Cluster, bg, ms, spawn, verdict

BUSY, PAUSES = 12, 12
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cores = sorted(os.sched_getaffinity(0))
one_core = ['taskset', '-c', str(cores[os.getpid() % len(cores)])]
c = Cluster(n=(3, 1, 1, 1), start=False)
c.p['g1'] = spawn(one_core + c.command('g1'), f'{c.dir}/logs/g1.log')
c.up()
t, record = ms() - 3600_000, []


def steady(i):
    connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60)
    while True:
        sent = time.monotonic()
        try:
            connection.request('POST', '/write?precision=ms', f'w,i={i} v=1 {t}')
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException):
            return
        record.append((sent, response.status, time.monotonic() - sent, text[:90]))
        time.sleep(.1)


def crowd():
    body, waiting = f's v=1 {t}', collections.deque()
    while True:
        for _ in range(10):
            try:
                client = socket.create_connection(('127.0.0.1', c.http('g1')), .05)
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
                client.sendall(f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode())
                waiting.append(client)
            except OSError:
                pass
            if len(waiting) > 5000:
                waiting.popleft().close()
        time.sleep(.005)


for i in range(8):
    bg(steady, i)
time.sleep(3)
if not CONTROL:
    bg(crowd)
time.sleep(3)
busy = [spawn(one_core + [sys.executable, '-c', 'while True: pass'], os.devnull) for _ in range(BUSY)]
began = time.monotonic()
for _ in range(PAUSES):
    c.pause('g1')
    time.sleep(1.2)
    c.resume('g1')
    time.sleep(2.5)
seen = [r for r in record if r[0] > began]
stored = [began] + sorted(sent for sent, status, _, _ in seen if status == 204) + [time.monotonic()]
gap = max(b - a for a, b in zip(stored, stored[1:]))
median = sorted(took for _, _, took, _ in seen)[len(seen) // 2]
answers = collections.Counter((status, text) for _, status, _, text in seen)
verdict(gap > 10, f'the longest time in which no steady write was stored was {gap:.1f} s of {stored[-1] - began:.0f} s. The median answer took {median:.2f} s: {dict(answers)}')
