# Founders that died between the placing and the opening of a split's children stopped flushes

**Found by** an independent test of [3dc3161d](status_calls_used_topic_unborn.md).

**How it showed.** Two founders of a new topic died after a split's children were placed, and before they were opened. The parent served every write and read, but `POST /admin/flush` got no answer,
and `status` said that the topic's writes and reads were blocked.

**Cause.** The controller guessed from placements whether children held writes, and a placement comes before the parent's seal.

**Fix.** The log tells it. A child takes no write until its parent's sealed checkpoint is committed, and a flush asks for the parent's checkpoint anyway. So a flush includes the children only if it finds the parent sealed or retired.
The rule for stranded children is gone. `status` goes by the same checkpoint.

**Test.** `NewTopicTest.norDoTheyIfTheyDieOnceTheChildrenArePlaced`.

**Cost.** One more question to the log in each tick of a split.

**A wrong guess.** We had thought that this needed a new message from the parent's leader.
