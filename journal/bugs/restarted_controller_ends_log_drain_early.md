# A new controller ended a log drain before it began

Found by an independent test.

**How it showed.** A log node held replicas only of topics that splits had added. Its drain reached a controller that had just started, and got 200 at once.

**Cause.** Until it has read the settings, a controller's layout has no splits, and it overlooks reports of topics that the layout lacks. Drains do not wait for the settings, since those of storage nodes must work without the store.

**Fix** (097637ca). A log node is empty only once the layout is that of the loaded settings, and some replica of every topic has been heard. The drain's end, its refusal, `forget` and the state `drained` all go by that. A request that cannot be judged yet is asked again by the gateway, or gets 503 if a topic is blocked.

Making every drain wait for the settings would have been shorter, but would have stopped storage drains during an outage of the store.

**Test.** `TopicKeeperTest.aNewControllerCallsNoLogNodeEmptyBeforeItKnowsEveryTopic`, which failed without the fix.

**Cost.** A log node cannot be forgotten while a new controller cannot read the store, or while no replica of some topic runs. A drained one shows as `draining` meanwhile.
