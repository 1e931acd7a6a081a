"""Starts the clusters of the scripts beside this file whose nodes lie in three zones."""
import json
import subprocess
import sys
import time
import urllib.request

from clusters import GENERATOR

FIRST_PORT = 21000


class Node:
    """One process. It takes HTTP on its port, and other nodes on the next."""

    def __init__(self, launcher, work, role, number, port, options):
        self.role, self.id, self.zone, self.port = role, f"{role[0]}{number + 1}", "abc"[number % 3], port
        self.host, self.log, self.process = "127.0.0.1", work / f"{self.id}.log", None
        self.command = [launcher, role, "--id", self.id, "--zone", self.zone, "--dir", work / self.id, *options]

    @property
    def url(self):
        return f"http://{self.host}:{self.port}"

    def start(self):
        self.process = subprocess.Popen([*self.command, "--listen", f"{self.host}:{self.port}"],
                                        stdout=self.log.open("a"), stderr=subprocess.STDOUT)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def restart(self):
        self.kill()
        self.start()

    def described(self):
        """As in the cluster.json of `skerry up`."""
        return {"role": self.role, "id": self.id, "pid": self.process.pid, "url": self.url}


def plan(launcher, work, store, counts, options):
    places = [(role, number) for role, count in counts.items() for number in range(count)]
    return [Node(launcher, work, role, number, FIRST_PORT + 2 * index, [*store, *options.get(role, "").split()])
            for index, (role, number) in enumerate(places)]


def start(launcher, work, store, nodes, regions, topics):
    """Formats the store, and returns once every node is ready and listed in WORK/cluster.json."""
    founders = ",".join(f"{node.id}@{node.zone}" for node in nodes if node.role == "log")
    subprocess.run([launcher, "init", *store, "--regions", str(regions), "--topics", str(topics),
                    "--partition-by", "site", "--log-nodes", founders], check=True, stdout=subprocess.DEVNULL)
    for node in nodes:
        node.start()
    for node in nodes:
        await_answer(node.url + "/ready", node)
    (work / "cluster.json").write_text(json.dumps({"urls": [node.url for node in nodes if node.role == "gateway"],
                                                   "processes": [node.described() for node in nodes]}))


def await_answer(url, node=None):
    for _ in range(900):
        try:
            return urllib.request.urlopen(url, timeout=5).read()
        except OSError:
            if node and node.process.poll() is not None:
                sys.exit(node.log.read_text()[-1500:])
            time.sleep(0.2)
    sys.exit(f"no answer from {url}")


def bench(options):
    return subprocess.Popen([GENERATOR, "bench", "--json", *options.split()], stdout=subprocess.PIPE)
