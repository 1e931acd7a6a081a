# Starting and stopping a local cluster

**Ports.** Three ways to give `up`'s nodes their ports were considered, and only the last was built.
Ports from the kernel lie in the range of outgoing connections, so a killed node may find its port
taken when it returns. Ports counted up from `--port` collide as soon as someone starts a second
cluster on the next port. So nodes get ports from blocks of 32 between 20000 and 32767, and `up`
holds each block's first port as a lock. Many test clusters then shared one machine.

**Stopping.** SIGTERM makes a node hand its work to others. That is wrong when the whole cluster is
going, and Ctrl-C signals every process at once. So `up` keeps each node's standard input open, and
a node whose input ends stops at once. That also leaves no orphans if `up` is killed. Ctrl-C on a
seven-node cluster took 0.4 s.

**JVM options.** A node's heap follows from its write buffer, which may come from a flag, a variable
or a file. Rather than parse those again in shell, the launcher asks the Java program for the options
and then starts the node with them. It costs one short JVM run at each start.

**What went wrong.**

- A starting gateway took its port early, to report a clash before doing anything else, and answered
  503 until it was built. A rolling restart under load showed two such answers. It now leaves clients
  in the kernel's backlog.
- `up` waited without limit for a cluster that could never be ready, which hung a test run for ten
  minutes. It now gives up after five minutes with no progress.
- A directory with an accent in its name failed in the C locale, where the JVM reads paths as ASCII.
  The launcher now switches to `C.UTF-8`.
