package io.skerry.control.timing;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.base.env.Protocol;
import java.util.List;

/** An idle cluster sends none. */
public sealed interface TimingMessage {
  Protocol<TimingMessage> PROTOCOL = Protocol.of(21, TimingMessage.class);

  /** From each gateway to the controller, after a second in which writes were acknowledged. */
  @Tag(1)
  record Waits(List<NodeWait> nodes, List<TopicWait> topics) implements TimingMessage {}

  /** The mean time from sending a storage node rows until they were acknowledged. */
  record NodeWait(Address node, long micros) {}

  /** The same for the rows that went to one topic. */
  record TopicWait(int topic, long micros) {}

  /**
   * From the controller to a few gateways: whom to ping from now on.
   *
   * @param suspects pinged many times a second
   * @param loosely pinged a few times a second, until they are late
   * @param witnesses pinged for comparison, as often as any other node
   */
  @Tag(2)
  record Watch(List<Address> suspects, List<Address> loosely, List<Address> witnesses)
      implements TimingMessage {
    public static final Watch NOTHING = new Watch(List.of(), List.of(), List.of());
  }

  /** From a gateway to a storage or log node. */
  @Tag(3)
  record Ping(long sentNanos) implements TimingMessage {}

  /**
   * The answer to a {@link Ping}.
   *
   * @param busyNanos the node's {@link io.skerry.base.env.Loop#busyNanos}
   * @param diskNanos how long a log node's writes take at present; otherwise 0
   * @param packets what the node has sent to this gateway
   */
  @Tag(4)
  record Pong(long sentNanos, long busyNanos, long diskNanos, Network.Packets packets)
      implements TimingMessage {}

  /**
   * From a gateway that pings to the controller, at least once a second.
   *
   * @param believed false if the witnesses are late too, so that the gateway cannot tell
   */
  @Tag(5)
  record Findings(boolean believed, List<Finding> slow) implements TimingMessage {}

  /** From a storage node to the controller, after a second in which it lost many packets. */
  @Tag(6)
  record Losing() implements TimingMessage {}

  /**
   * A node that stands out, and why, in words for an operator.
   *
   * @param inNetwork whether TCP shows delay or loss, which no lack of CPU on the node explains
   */
  record Finding(Address node, String evidence, boolean inNetwork) {}
}
