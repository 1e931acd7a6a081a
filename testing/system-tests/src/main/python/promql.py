"""The functions of PromQL that the clients ask for, as Prometheus defines them."""
import math


def extrapolated(ts, vs, t, window, counter):
    if len(ts) < 2:
        return None
    change = vs[-1] - vs[0] + (sum(a for a, b in zip(vs, vs[1:]) if b < a) if counter else 0)
    span = (ts[-1] - ts[0]) / 1000
    gap = span / (len(ts) - 1)
    before, after = (ts[0] - (t - window)) / 1000, (t - ts[-1]) / 1000
    before, after = (gap / 2 if d >= gap * 1.1 else d for d in (before, after))
    if counter and change > 0 and vs[0] >= 0:
        before = min(before, span * (vs[0] / change))
    return change * (span + before + after) / span


OVER = dict(sum_over_time=math.fsum, count_over_time=len, max_over_time=max, min_over_time=min, last_over_time=lambda v: v[-1], avg_over_time=lambda v: math.fsum(v) / len(v))
AGG = dict(sum=math.fsum, count=len, max=max, min=min, avg=lambda v: math.fsum(v) / len(v))
