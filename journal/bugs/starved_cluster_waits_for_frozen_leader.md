# Open: a starved cluster waits longer for a frozen leader

Found by the fault suite on a busy machine, and confirmed by [the check of eased tests](../eased-tests.md).

**How it shows.** With the cluster on two cores beside 24 busy loops, a write waited 7.9 s for a frozen leader's successor. Without the loops it waited 1.2 s.

**Cause.** The controller waits five times as long while most nodes say that they are short of CPU, as [the manual](../../docs/controller.md) states.

**Why it stays.** From outside, a starved node and a frozen one are equally silent. A shorter wait would fail over live nodes, whose replays take yet more CPU.

**Test.** The script of this name.
