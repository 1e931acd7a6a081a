"""Starts, inspects and ends the local clusters of the scripts beside this file."""
import contextlib
import json
import math
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

GENERATOR = Path(__file__).resolve().parents[2] / "bin/skerry"


def log_nodes(launcher, scale):
    """How many a share of the full shape has. Until 0.6.0, a node's index grew with the square of its topics."""
    early = re.search(r" 0\.[0-6]\.", subprocess.check_output([launcher, "--version"], text=True))
    return max(3, math.ceil(int(os.getenv("LOG_NODES", 14 if early else 6)) * scale))


def start(launcher, work, layout):
    """Runs `skerry up` in WORK/data, and returns its process once the cluster is ready."""
    options = f"--port 0 --partition-by site {layout} {os.getenv('UP_OPTIONS', '')}"
    log = work / "log"
    up = subprocess.Popen([*launcher, "up", "--dir", work / "data", *options.split()],
                          stdout=log.open("w"), stderr=subprocess.STDOUT)
    while not re.search("(?m)^ready", log.read_text()):
        if up.poll() is not None:
            sys.exit(log.read_text()[-1500:])
        time.sleep(0.2)
    return up


def nodes(work):
    return json.loads((work / "data/cluster.json").read_text())["processes"]


def kill(up, work):
    """The data is thrown away, so an orderly stop would only take time."""
    up.kill()
    up.wait()
    for node in nodes(work):
        with contextlib.suppress(ProcessLookupError):
            os.kill(node["pid"], signal.SIGKILL)


def counts(nodes, role, pattern):
    """Sums a role's metrics by the pattern's first group. A node that has died adds nothing."""
    sums = Counter()
    for node in nodes:
        if node["role"] == role:
            try:
                metrics = urllib.request.urlopen(node["url"] + "/metrics", timeout=30).read().decode()
            except OSError as silent:
                print(f"{node['id']} gave no metrics: {silent}")
                continue
            for name, count in re.findall(rf"(?m)^skerry_{role}_{pattern} (\S+)", metrics):
                sums[name] += float(count)
    return sums


def moves_by_reason(nodes):
    return counts(nodes, "controller", r'moves_total\{.*reason="(\w+)".*}')


def read_stat(path):
    """Returns the name and CPU seconds of a process or thread, which may have ended."""
    try:
        name, _, rest = path.read_text().partition("(")[2].rpartition(")")
    except (FileNotFoundError, ProcessLookupError):
        return "", 0
    user, system = rest.split()[11:13]
    return name, (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")
