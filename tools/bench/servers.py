"""Starts the other servers that the scripts beside this file need: a peer, and a slow object store."""
import asyncio
import collections
import contextlib
import os
import re
import socket
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request


def kind_of_call(request):
    """Its verb, and its key or prefix without the parts that vary."""
    verb, target = request.split(b" ", 2)[:2]
    path, _, query = urllib.parse.unquote(target.decode()).partition("?")
    prefix = re.search(r"prefix=([^&]*)", query)
    key = re.sub(r"^[^/]*/?", "", prefix[1] if prefix else path[1:].partition("/")[2])
    key = re.sub(r"[^/.]*\d[^/.]*", "*", key)
    return ("LIST" if prefix else "DELETE-MANY" if verb == b"POST" else verb.decode()) + " " + key


def table_of_calls(calls, per=1):
    """Rows for some of a SlowStore's `calls`, the most frequent first, with all counts divided by `per`."""
    counts, sizes = collections.Counter(), collections.Counter()
    for call in calls:
        for kind in call["kind"], "all":
            counts[kind] += 1
            sizes[kind] += call["bytes"]
    return "\n".join(f"{count / per:9.2f} {sizes[kind] / per / 1000:10.1f} kB  {kind}" for kind, count in counts.most_common())


class SlowStore:
    """Relays connections to a port. It holds back each request for `delay` seconds, and counts GETs and bytes received.
    `calls` has the time, kind and bytes, both ways, of each request.

    While `outage` is "fail" it closes each connection that brings a request, and while it is "hang" it first keeps it waiting.
    While it is "slow" each connection passes on `trickle` bytes a second. If `only` is set, an outage is for the requests that begin so.
    """

    def __init__(self, target):
        self.target, self.port, self.delay, self.gets, self.bytes = target, free_port(), 0, 0, 0
        self.outage, self.only, self.trickle, self.calls = None, b"", 0, []
        loop = asyncio.new_event_loop()
        loop.run_until_complete(asyncio.start_server(self.relay, "127.0.0.1", self.port, backlog=1024))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def relay(self, from_client, to_client):
        with contextlib.suppress(ConnectionError), contextlib.closing(to_client):
            from_store, to_store = await asyncio.open_connection("127.0.0.1", self.target)
            latest = [dict(bytes=0)]
            await asyncio.gather(self.copy(from_client, to_store, True, latest), self.copy(from_store, to_client, False, latest))

    async def copy(self, source, sink, requests, latest):
        chosen = False
        with contextlib.closing(sink):
            while data := await source.read(1 << 18):
                if not requests:
                    self.bytes += len(data)
                elif re.match(rb"[A-Z]+ /\S* HTTP/1.1\r\n", data):
                    chosen = re.match(self.only, data)
                    self.gets += bool(re.match(rb"GET /\S*/regions/", data))
                    latest[0] = dict(time=time.time(), kind=kind_of_call(data), bytes=0)
                    self.calls.append(latest[0])
                    await asyncio.sleep(self.delay)
                latest[0]["bytes"] += len(data)
                if chosen and self.outage == "slow":
                    await asyncio.sleep(len(data) / self.trickle)
                elif chosen and self.outage:
                    while self.outage == "hang":
                        await asyncio.sleep(0.5)
                    return
                sink.write(data)
                await sink.drain()


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


@contextlib.contextmanager
def running(process):
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def server(command, health_url, log):
    process = subprocess.Popen(command, stdout=log.open("w"), stderr=subprocess.STDOUT)
    while process.poll() is None:
        with contextlib.suppress(OSError), urllib.request.urlopen(health_url):
            return running(process)
        time.sleep(0.2)
    sys.exit(log.read_text()[-1500:])


@contextlib.contextmanager
def slow_store(work, bucket, relay=SlowStore):
    """Yields the relay in front of a MinIO in WORK. Clusters that start meanwhile find it as s3://BUCKET."""
    (work / "s3" / bucket).mkdir(parents=True, exist_ok=True)
    store = relay(free_port())
    keys = dict.fromkeys(["MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"], "benchmark")
    os.environ.update(keys, MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off",
                      AWS_EC2_METADATA_DISABLED="true", AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{store.port}")
    with server(["minio", "server", f"--certs-dir={work}/certs", f"--address=127.0.0.1:{store.target}", work / "s3"],
                f"http://127.0.0.1:{store.target}/minio/health/cluster", work / "minio.log"):
        yield store
