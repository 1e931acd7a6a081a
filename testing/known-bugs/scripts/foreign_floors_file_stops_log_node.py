"""A log node with a corrupt disk catches up from its peers, and damage is never fatal.

A log node is killed, and a block of one of its files turns up in another, as after a misdirected write or a repair of the file system: the first
4 KiB of its newest index file lie at the start of floors-0. The checksum holds, but the format's name is another. The node exits at every start.

--control: the same 4 KiB are random bytes.
"""
import os
from lib import CONTROL, Cluster, ms, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1))
assert c.write(f'm v=1 {ms()}')[0] == 204
c.kill('l3')
folder = c.dir + '/l3/data'
block = open(max(glob.glob(folder + '/index-*')), 'rb').read(4096)
with open(folder + '/floors-0', 'r+b') as floors:
    floors.write(os.urandom(len(block)) if CONTROL else block)
exits = []
for _ in range(3):
    c.start('l3')
    assert until(lambda: c.ready('l3') or not c.alive('l3'), 60)
    if c.alive('l3'):
        break
    exits.append(c.p['l3'].returncode)
verdict(not c.alive('l3'), f'exit codes of l3 in up to three starts: {exits}; {[line for line in c.log("l3").splitlines() if "cannot load" in line][-1:]}')
