"""A storage node restarts with its wall clock a minute ahead. The gateway takes itself for suspended, and gives a waiting write an early 504.

Promised (W5, W7): clock jumps are tolerated, and a write gets 504 after 22 s in doubt. In the control the clock stays right.
"""
import glob, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.write(f'm v=0 {ms()}')[0] == 204)
c.pause('s1')
began, write = time.monotonic(), bg(c.write, f'm v=1 {ms()}')
time.sleep(.1)
c.kill('s1')
c.env_of['s1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME='+0' if CONTROL else '+60',
                      FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
c.start('s1')
write.join()
took = time.monotonic() - began
verdict(write.result[0] == 504 and took < 20, f'{write.result[0]} after {took:.1f} s; the gateway thinks it was suspended: {"leapt" in c.log("g1")}')
