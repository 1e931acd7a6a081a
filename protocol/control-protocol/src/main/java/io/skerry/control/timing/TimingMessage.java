package io.skerry.control.timing;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Protocol;
import java.util.List;

/** A node of 0.4.0 ignores all of these, and so is never found slow. An idle cluster sends none. */
public sealed interface TimingMessage {
  Protocol<TimingMessage> PROTOCOL = Protocol.of(21, TimingMessage.class);

  /** From each gateway to the controller, after a second in which writes were acknowledged. */
  @Tag(1)
  record Waits(List<NodeWait> nodes, List<TopicWait> topics) implements TimingMessage {}

  /** The mean time from sending a storage node rows until they were acknowledged. */
  record NodeWait(Address node, long micros) {}

  /** The same for the rows that went to one topic. */
  record TopicWait(int topic, long micros) {}
}
