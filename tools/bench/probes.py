"""A shuffled writer and two alert rules that never retry, for the scripts beside this file."""
import itertools
import json
import random
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections import defaultdict


def call(url, body=None):
    """The status and the text, or 0 and the failure."""
    try:
        with urllib.request.urlopen(url, body, timeout=60) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as failure:
        return 0, str(failure)


class Probes:
    """Each rule's answer must hold the last write that was acknowledged before it was asked."""

    def __init__(self, url, sites):
        self.sites = [f"probe{n}" for n in range(sites)]
        self.url, self.phase, self.acknowledged, self.numbers = url, "calm", 0, itertools.count(1)
        self.seen = defaultdict(list)
        assert not self.write()
        for probe, period in (self.write, 0.5), (self.site_rule, 0.5), (self.fleet_rule, 3):
            threading.Thread(target=self.repeat, args=(probe, period), daemon=True).start()

    def repeat(self, probe, period):
        while self.phase:
            threading.Thread(target=self.record, args=(probe, self.phase), daemon=True).start()
            time.sleep(period)

    def record(self, probe, phase):
        results, began = self.seen[phase, probe.__name__], time.monotonic()
        failure = probe()
        results.append((time.monotonic() - began, failure))

    def write(self):
        number, now = next(self.numbers), time.time_ns()
        status, text = call(f"{self.url}/write", "".join(f"probe,site={site} v={number} {now}\n" for site in self.sites).encode())
        if status != 204:
            return f"{status} {text}"
        self.acknowledged = max(self.acknowledged, number)
        return ""

    def rule(self, expression):
        least = self.acknowledged
        status, text = call(f"{self.url}/api/v1/query?" + urllib.parse.urlencode({"query": expression, "time": time.time() + 0.01}))
        if status != 200:
            return f"{status} {text}"
        return "" if any(float(row["value"][1]) >= least for row in json.loads(text)["data"]["result"]) else f"WRONG {text}"

    def site_rule(self):
        return self.rule(f'max_over_time(probe_v{{site="{random.choice(self.sites)}"}}[5m])')

    def fleet_rule(self):
        return self.rule(f"min(max_over_time(probe_v[5m])) and count(max_over_time(probe_v[5m])) == {len(self.sites)}")

    def longest(self, kind):
        return max(wait for (_, probe), results in self.seen.items() if probe == kind for wait, _ in results)

    def report(self, rules_may_fail=False):
        """Returns whether the target is met."""
        met = True
        print(f"{'phase':18}{'probe':12}{'sent':>6}{'failed':>8}{'p99, s':>8}{'max, s':>8}")
        for (phase, kind), results in self.seen.items():
            waits, failures = sorted(wait for wait, _ in results), [failure for _, failure in results if failure]
            print(f"{phase:18}{kind:12}{len(waits):6}{len(failures):8}{waits[len(waits) * 99 // 100]:8.2f}{waits[-1]:8.2f}",
                  *(failure.strip()[:200] for failure in failures[:1]))
            met &= not any(kind == "write" or not rules_may_fail or failure.startswith("WRONG") for failure in failures)
        return met
