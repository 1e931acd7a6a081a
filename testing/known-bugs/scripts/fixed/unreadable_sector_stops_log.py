"""One unreadable sector on one log disk keeps its node from starting. After a power loss the other two wait for it, so all is down.

Promised: a topic survives any crashes and one corrupt disk (L1), and damaged entries are fetched from a peer (L5).
All log machines restart. Reads of one sector of l3's journal then give EIO, as a disk reports a bad one. Needs cc.
In the control the same sector reads as rubbish instead.
"""
import os, subprocess
from lib import CONTROL, Cluster, DATA, ms, until, verdict
import glob

SHIM = r'''#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
  struct stat s;
  if (at < 4608 && at + count > 4096 && !fstat(fd, &s) && s.st_ino == %dul && s.st_dev == %dul) { errno = EIO; return -1; }
  return syscall(SYS_pread64, fd, into, count, at);
}
ssize_t pread(int fd, void *into, size_t count, off_t at) { return pread64(fd, into, count, at); }
'''
c = Cluster(n=(3, 1, 1, 1), regions=1)
for k in range(200):
    assert until(lambda: c.write(f'm,k={k} v=1 {ms()}')[0] == 204)
c.reboot('l1', 'l2', 'l3')
journal = max(glob.glob(c.dir + '/l3/data/journal-*'), key=os.path.getsize)
if CONTROL:
    with open(journal, 'r+b') as file:
        file.seek(4096)
        file.write(os.urandom(512))
else:
    source = SHIM % (os.stat(journal).st_ino, os.stat(journal).st_dev)
    subprocess.run(['cc', '-shared', '-fPIC', '-o', DATA + '/sector.so', '-xc', '-'], input=source, text=True, check=True)
    c.env_of['l3'] = dict(LD_PRELOAD=DATA + '/sector.so')
answers, starts = [], []


def taken():
    for id in 'l1', 'l2', 'l3':
        if not c.alive(id):
            starts.append(id)
            c.start(id)
    answers.append(c.write(f'm v=1 {ms()}')[0])
    return answers[-1] == 204


if until(taken, 35):
    verdict(False, f'writes are taken, and l3 gets ready: {until(lambda: c.ready("l3"))}')
cause = [line for line in c.log('l3').splitlines() if 'cannot' in line][-1:]
verdict(True, f'writes got {answers}; l3 was started {starts.count("l3")} times, and says {cause}; l1 says {c.log("l1").splitlines()[-1][-100:]}')
