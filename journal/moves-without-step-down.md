# A move has no step-down

## Problem

The starting design moves a region in four steps, with writes paused from the old leader's step-down
until the target has claimed and read up to its claim. That puts a message between storage nodes, a
commit and a read in the pause, and needs a timeout for a silent old leader and a claim-back for a
silent target.

## Choice

The step-down adds no safety, since the claim fences the old leader anyway. So the target catches up
and then simply claims, and takes writes before it reads the last entries
([writes-before-replay](writes-before-replay.md)). The step-down version was not built.

- The pause is one commit. Parts that reach the log behind the claim are refused and sent again.
- A frozen old leader needs no timeout, and a target that dies before claiming pauses nothing.
- Every hint to a gateway is a committed fact (this node has this epoch), so routes only move forward.
  With a step-down the hint would be a guess, which a claim-back could contradict at the same epoch.

The claim-back remains for one narrow case, a target that dies as its claim lands. It is tied to a
`Taking` message from that very target. Without that, a leader woken from a long freeze could take the
region from a healthy successor that it merely cannot reach.

The cost is that the log's fence counter rises in ordinary moves, so it does not signal trouble.

## A wrong first version

Since claiming early is safe, the target at first claimed as soon as it ran out of memory or
patience. But safe is not available: with the object store down, the target cannot load the manifest,
and the move turned a region that worked into one that took no writes until the store was back. This
was found by reading the code against that case. A target now claims only if it has the manifest and
room to replay; otherwise it asks the leader to flush, and in the end declines.

## A claim that only the gateways heard of

In simulator seed 6584375 a target, cut off from the controller and the old leader, won its epoch and
told the gateway. The controller aborted the move and had it let go. The gateway kept the higher epoch's
route, so the old leader got no write that would show it the fence, and the region took no writes for good.

Now a gateway whose route is ahead of the controller's probes the leader that the controller names,
and a probed leader asks the log. That also covers a target that dies, and needs no new message. Two
others were argued, not built. A new claim at every abort pauses writes, and is lost if the controller
fails just then. Falling back to the controller's route loses a good hint while the controller is down.

## Followers drop their buffers at a checkpoint

A follower's buffer does not end where the leader's flush did. It could keep the buffer until the next
checkpoint covers it, holding up to twice the leader's memory; or the leader could log a marker at
each freeze, which it cannot do while replaying. Instead the follower drops everything and reads again
the few entries written during the flush, holding back its reads until it is as far as before. That
keeps one invariant for every role: the buffers hold exactly the entries after the checkpoint.

## The cases in 0.7.0

| If | Then |
| --- | --- |
| The target dies before its claim | Nothing pauses |
| The target dies as its claim lands | The old leader claims the region back after 0.9 s, without the controller |
| Only gateways hear of the claim, and the move is aborted | They probe the old leader each second. It finds that it is fenced, and the controller has it claim again |
| The old leader is frozen | Nothing waits for it. When it wakes, the log refuses its appends, checkpoints and reads |
| The target is short of memory | It asks the old leader to flush, which leaves less to replay |
| The leader flushes faster than the target can load | The target claims once it has loaded three manifests, and reads wait for the rest |
| The target is not level, or has no credit for writes, after 6 s | It claims anyway, [one region at a time](national-day.md#a-node-that-owes-many-replays), and reads wait for the rest, unless it has no room, cannot load the manifest or cannot reach the log. Then the move fails with that cause, and the region stays |
