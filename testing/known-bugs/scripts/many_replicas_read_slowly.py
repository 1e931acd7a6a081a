"""A read's time grows no faster than its points.

One series has 24,000 values of the replica label, each with one sample, minutes apart. Each is held against all before it.
In the control the samples have one replica.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, small=False, init=['--replica-label', 'replica', '--replica-interval', '1m'],
            opts={'l': '--small', 'c': '--small', 'g': '--heap 1GiB', 's': '--heap 1GiB'})


def seconds(name, replicas):
    now = ms()
    assert c.write('\n'.join(f'{name},replica=r{i % replicas} v=1 {now - i * 100_000}' for i in range(24_000)))[0] == 204
    began = time.monotonic()
    status = c.query(f'count_over_time({name}_v[60d])')[0]
    took = time.monotonic() - began
    assert status == 200 or (status == 503 and replicas > 1 and took > 25), status  # It may run into the time-out.
    return took


few, many = seconds('few', 1), seconds('many', 1 if CONTROL else 24_000)
verdict(many > 1 + 2 * few, f'24,000 samples took {few:.2f} s with one replica, and then {many:.2f} s')
