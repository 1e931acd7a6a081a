"""A backup with --keep makes another that is writing to the same slow directory fail.

Promised (K5; docs/backup.md, Slow backups): a backup finishes however slow it is.

What happens: the prune deletes whatever has been in .staging for 3 s, also the file that a live run is syncing. That run exits with 1.
Here one sync of a data file takes 15 s for the first run, as on a busy network volume. It needs gcc.

--control leaves --keep out of the second run.
"""
import os, subprocess
from lib import BIN, CONTROL, Cluster, DATA, ms, spawn, until, verdict

open(DATA + '/slow.c', 'w').write('''#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#include <fcntl.h>
#include <sys/syscall.h>
static void slow(int fd) { char link[64], path[4096] = {0}; sprintf(link, "/proc/self/fd/%%d", fd); readlink(link, path, 4095);
  if (strstr(path, "/.staging/") && !access("%s/backups/backup/cluster-id", F_OK) && open("%s/syncing", O_CREAT | O_EXCL, 0600) >= 0) sleep(15); }
int fsync(int fd) { slow(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { slow(fd); return syscall(SYS_fdatasync, fd); }''' % (DATA, DATA))
subprocess.run('gcc -w -shared -fPIC -o slow.so slow.c'.split(), cwd=DATA, check=True)
c = Cluster(n=(3, 1, 1, 1))
backup = ['backup', '--url', c.url(), '--to', DATA + '/backups']
assert c.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
first = spawn([BIN, *backup], c.dir + '/logs/first.log', {'LD_PRELOAD': DATA + '/slow.so'})
assert until(lambda: os.path.exists(DATA + '/syncing')), c.log('first')
second = c.run(*backup, *([] if CONTROL else ['--keep', '5']))
assert second[0] == 0 and first.poll() is None, second
first.wait()
verified = c.run('backup', '--to', DATA + '/backups', '--verify')[0]
verdict(first.returncode != 0, f'the slow run exits with {first.returncode}: {c.log("first").strip().splitlines()[-1]}; --verify exits with {verified}')
