# A gateway out of descriptors takes a pause's backlog for new

Superseded by [one rule for the age of a request](../age-of-a-request.md).

Open. **Found by** an independent test of [a72733c7](backlog_after_pause_undoes_correction.md), whose parent has it too.

**How it shows.** A gateway that may open 1,024 files is paused for 31 s with 1,500 writes waiting, each on a new connection. About 890 get 503. The rest get 204 and undo
their corrections. With 4,096 files none does. The systemd unit allows 65,536, and a server keeps at most 20,000 connections.

**Cause** (by reading). After a failed accept Netty rests the listener for a second. `CatchUp` takes that for an empty queue, and ends its sweep.

**Not built.** Two small fixes were weighed, and neither is plainly safe. None was tried.

- Sweeping on while accepts fail. Clients that keep their connections keep descriptors short, so the sweep need never end, and fresh writes would be refused meanwhile.
- Capping connections below the process's limit. The excess is closed on the HTTP loops, which the acceptor can outrun, and other sockets and files share the limit.

A fix should keep the old time for each connection that is accepted until the queue is really empty, and let the sweep end for the others.

**Test.** The script of this name.
