#!/usr/bin/env python3
"""Prints where the time of writes and reads went, from gateways' metrics.

    tools/bench/phases.py SECONDS URL...     over the next seconds
    tools/bench/phases.py read URL... >FILE  saves the counts so far
    tools/bench/phases.py BEFORE AFTER       between two such files, each of which may be several joined by `cat`

A write's phases follow each other:

  queue      from its last byte being read until a parser begins. Its time unread in the socket is not seen
  parse      parsing, and packing its rows
  tick       until the loop takes it, at the next tick
  admission  until a tick has room for it
  receipts   until its last part is acknowledged
  witness    until the gateway's disk has seen those commits, and the answer is handed to an HTTP thread

A cut's times all count from its tick's start: until its frames are packed, until they begin to leave, and until half,
90% (most) and all of its parts are acknowledged. A read waits for its turn, and the others count its nodes from then.
The tail is the time from 90% to the last. A cut's last part was acknowledged by the log's receipt or its leader's
reply, or had been sent again for a move or another cause. Quantiles are interpolated in the histograms' buckets.
"""
import json
import re
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

ORDER = "queue parse tick admission receipts witness packed sending turn half most all".split()
SUBJECTS = "write cut narrow_read wide_read fleet_read".split()


def read(urls):
    """A gateway that is silent, or of a release before 0.9.0, adds nothing."""
    counts = Counter()
    for url in urls:
        try:
            text = urllib.request.urlopen(url + "/metrics", timeout=3).read().decode()
        except OSError:
            continue
        for name, count in re.findall(r"(?m)^skerry_gateway_((?:phase|tail|last)_\w+\{.*}) (\S+)", text):
            counts[name] += float(count)
    return counts


def node_names(url):
    nodes = json.load(urllib.request.urlopen(url + "/admin/nodes", timeout=30))
    return {node["address"]: node["id"] for node in nodes}


class Histogram:
    def __init__(self):
        self.buckets, self.sum, self.count = {}, 0, 0

    def millis_at(self, share):
        rank, low, below = share * self.count, 0, 0
        for high, count in sorted(self.buckets.items()):
            if count >= rank and count > below:
                return 1000 * (low if high == float("inf") else low + (high - low) * (rank - below) / (count - below))
            low, below = high, count
        return 0

    def text(self):
        figures = 1000 * self.sum / self.count, self.millis_at(0.5), self.millis_at(0.99)
        return "/".join(f"{millis:.{int(millis < 9.95)}f}" for millis in figures)


def table(before, after, names):
    histograms, last = defaultdict(lambda: defaultdict(Histogram)), defaultdict(Counter)
    for key, total in after.items():
        count, labels = total - before.get(key, 0), dict(re.findall(r'(\w+)="([^"]*)"', key))
        family, *_, part = key.partition("{")[0].split("_")
        if count <= 0:
            continue
        if family == "last":
            last[labels["of"]][names.get(labels["node"], labels["node"])] += count
            continue
        histogram = histograms[family, labels["of"]][labels.get("phase") or labels["cause"]]
        if part == "bucket":
            histogram.buckets[float(labels["le"])] = count
        else:
            setattr(histogram, part, count)
    lines = []
    for subject in (subject for subject in SUBJECTS if histograms["phase", subject]):
        phases, tails = histograms["phase", subject], histograms["tail", subject]
        lines.append(f"{subject:<11} " + ", ".join(f"{name} {phases[name].text()}" for name in ORDER if name in phases))
        if last[subject]:
            ended = sum(tail.count for tail in tails.values())
            lines.append("  its tail  " + ", ".join(
                f"{cause} {tail.count / ended:.0%} {tail.text()}" for cause, tail in sorted(tails.items())))
            lines.append(f"  last      of {ended:.0f}, by {len(last[subject])} nodes: " + ", ".join(
                f"{node} {count / ended:.0%}" for node, count in last[subject].most_common(5)))
    return "\n".join(["phases, in ms: mean/p50/p99", *lines]) if lines else ""


def load(path):
    return sum((Counter(json.loads(line)) for line in Path(path).read_text().splitlines()), Counter())


def main(first, *rest):
    if first == "read":
        print(json.dumps(read(rest)))
    elif first.isdigit():
        before = read(rest)
        time.sleep(int(first))
        print(table(before, read(rest), {}))
    else:
        print(table(load(first), load(rest[0]), {}))


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
