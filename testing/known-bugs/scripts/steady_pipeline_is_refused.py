"""A write gets 503 only if it was "pipelined behind over 2 s" of requests (docs/promises.md), or is unadmitted after 4 s.

A healthy, idle cluster. One client keeps 4 writes of 5,000 lines in flight on one connection, and sends the next whenever one is answered.
Each is answered within a fraction of a second of being sent. The gateway never sees that socket empty, so it counts every write from
the start of the stream, and after 2 s refuses writes that are some milliseconds old.

--control: one write in flight.
"""
import http.client, threading, time
from lib import CONTROL, Cluster, bg, ms, verdict
import queue, socket

DEPTH, SECONDS = 1 if CONTROL else 4, 15
c = Cluster(n=(3, 1, 1, 1))
body = '\n'.join(f'meter,site=s{i % 50},id=meter-{i:08} kw=1.5 {ms()}' for i in range(5000))
for _ in range(100):  # warms the nodes up
    c.write(body)
request = f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode()
connection = socket.create_connection(('127.0.0.1', c.http('g1')), timeout=60)
room, sent = threading.Semaphore(DEPTH), queue.Queue()


def send():
    end = time.monotonic() + SECONDS
    while room.acquire() and time.monotonic() < end:
        sent.put(time.monotonic())
        connection.sendall(request)
    sent.put(None)


bg(send)
stream, answers = connection.makefile('rb'), []
while began := sent.get():
    status = int(stream.readline().split()[1])
    text = stream.read(int(http.client.parse_headers(stream).get('Content-Length', 0)))
    answers.append((status, round(time.monotonic() - began, 3), text.decode()))
    room.release()
young = [answer for answer in answers if answer[0] != 204 and answer[1] < 1]
verdict(bool(young), f'of {len(answers)} writes, {len(young)} were refused within 1 s of being sent, such as {young[:1]}. The slowest answer took {max(a[1] for a in answers)} s')
