"""Tries rules for joining an HA pair's copies on generated traces: python3 tools/traces/pair_rules.py

Each cell is the scrapes that show twice, and those that do not show, in 10,000 that either replica took.
"""
import random
from bisect import bisect_left

HOUR, INF = 3600.0, float('inf')


def sides(a, t):
    n = bisect_left(a, t)
    return n, t - a[n - 1] if n else INF, a[n] - t if n < len(a) else INF


def steps(x, first, last, t):
    near = [v for v in x[max(first, 0):last + 1] if abs(v - t) <= HOUR]
    return [q - p for p, q in zip(near, near[1:])]


def low_median(values):
    return sorted(values)[(len(values) - 1) // 2] if values else None


def in_gaps(interval_of):
    def rule(a, b, i):
        n, before, after = sides(a, b[i])
        interval = min(interval_of(a, n, b, i) or HOUR, HOUR)
        return not (2 * before < interval or 2 * after <= interval or 2 * (before + after) <= 3 * interval)
    return rule


def fixed_gap(a, b, i):
    return min(sides(a, b[i])[1:]) > 30


def after_own_last(a, b, i):
    return sides(a, b[i])[1] > (b[i] - b[i - 1] if i else HOUR)


def nearest(a, b, i):
    _, before, after = sides(a, b[i])
    own = [b[i] - b[i - 1] if i else HOUR, b[i + 1] - b[i] if i + 1 < len(b) else HOUR]
    return 2 * before >= min(own[0], HOUR) and 2 * after > min(own[1], HOUR)


def nearest_or_alone(a, b, i):
    _, before, after = sides(a, b[i])
    alone = 0 < i < len(b) - 1 and before < b[i] - b[i - 1] and after < b[i + 1] - b[i]
    return nearest(a, b, i) and not alone


own = lambda a, n, b, i: steps(b, i - 2, i + 2, b[i])
first = lambda a, n, b, i: steps(a, n - 3, n + 2, b[i])
RULES = {
    'fixed 30 s': fixed_gap,
    'after own last': after_own_last,
    'nearest': nearest,
    'nearest or alone': nearest_or_alone,
    'shorter own step': in_gaps(lambda a, n, b, i: min(steps(b, i - 1, i + 1, b[i]), default=None)),
    "first's median": in_gaps(lambda *at: low_median(first(*at))),
    'own median': in_gaps(lambda *at: low_median(own(*at))),
    "own, else first's": in_gaps(lambda *at: low_median(own(*at)) or low_median(first(*at))),
    'shorter median': in_gaps(lambda *at: min(low_median(own(*at)) or HOUR, low_median(first(*at)) or HOUR)),
    'second shortest of both': in_gaps(lambda *at: (sorted(own(*at) + first(*at))[:2] or [HOUR])[-1]),
    'median of both': in_gaps(lambda *at: low_median(own(*at) + first(*at))),
}


def trace(r, interval, jitter=0.001, miss=0, second_miss=None, outage=0, stall=0, phase=0.45, deletes=0, scrapes=200):
    copies = []
    gone = {n + each for n in range(scrapes) if r.random() < deletes for each in range(r.choice([1, 2, 5, 10]))}
    for offset, miss in (0, miss), (r.uniform(-phase, phase), miss if second_miss is None else second_miss):
        copy, down = {}, 0
        for n in range(scrapes):
            if r.random() < outage:
                down = n + r.choice([1, 2, 5, 20, 60])
            if n >= down and r.random() >= miss and n not in gone:
                late = r.uniform(0, 0.95) if r.random() < stall else r.uniform(0, jitter)
                copy[(n + offset + late) * interval] = n
        copies.append(copy)
    return copies


TRACES = {
    '15 s, steady': dict(interval=15),
    '15 s, jitter 10%': dict(interval=15, jitter=0.1),
    '15 s, jitter 33%': dict(interval=15, jitter=0.33),
    '15 s, 2% stall': dict(interval=15, stall=0.02),
    '15 s, 2% missed': dict(interval=15, miss=0.02),
    '15 s, 20% missed': dict(interval=15, miss=0.2),
    '15 s, 5% and 70% missed': dict(interval=15, miss=0.05, second_miss=0.7),
    '15 s, 5% missed, a third deleted': dict(interval=15, miss=0.05, deletes=0.1),
    '15 s, failovers': dict(interval=15, outage=0.02),
    '1 s, failovers': dict(interval=1, outage=0.02),
    '15 min, failovers, jitter 5%': dict(interval=900, outage=0.02, jitter=0.05),
    '30 min, 5% missed': dict(interval=1800, miss=0.05),
    '1 h, 5% missed': dict(interval=3600, miss=0.05),
    '1 h, jitter 2%': dict(interval=3600, jitter=0.02, phase=0.5),
    '1 d, on the clock, 5% missed': dict(interval=86400, miss=0.05, phase=0.01),
    '1 d, any phase': dict(interval=86400),
}

print('| Trace |', ' | '.join(RULES), '|\n| --- |' + ' --: |' * len(RULES))
for name, shape in TRACES.items():
    cells = []
    for rule in RULES.values():
        r, taken, twice, hidden = random.Random(1), 0, 0, 0
        for _ in range(200):
            of_a, of_b = trace(r, **shape)
            a, b = sorted(of_a), sorted(of_b)
            shown = list(of_a.values()) + [of_b[t] for i, t in enumerate(b) if rule(a, b, i)]
            scrapes = set(of_a.values()) | set(of_b.values())
            taken += len(scrapes)
            twice += len(shown) - len(set(shown))
            hidden += len(scrapes - set(shown))
        cells.append(f'{twice * 10_000 / taken:.0f} / {hidden * 10_000 / taken:.0f}')
    print('|', name, '|', ' | '.join(cells), '|')
