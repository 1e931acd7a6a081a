package io.skerry.write;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Protocol;
import io.skerry.logclient.CommitPoint;
import java.time.Duration;
import java.util.List;

/** Messages between gateways and storage nodes. The package's page has the rules. */
public sealed interface WriteMessage {
  Protocol<WriteMessage> PROTOCOL = Protocol.of(3, WriteMessage.class);

  /** How long a gateway leaves a region alone after a {@link Wait}, unless its epoch rises. */
  Duration RETRY_AFTER_WAIT = Duration.ofMillis(20);

  /** A storage node replies to a frame if it has not replied for this long. */
  Duration REPLY_INTERVAL = Duration.ofMillis(500);

  /** How a gateway process is named in the log's {@link io.skerry.logclient.Receipts}. */
  static long recipientId(int slot, long generation) {
    return generation << Character.SIZE | slot;
  }

  /**
   * A storage node's regions' parts from one cut. It is sent only within a {@link Numbered}.
   *
   * @param slot the gateway's number, the same across its restarts
   * @param generation higher at each start of the gateway
   * @param cut the number of all its parts
   * @param deadline past it, a part that is not yet logged gets {@link Wait}
   * @param schemas empty, but 0.8.0 expects it
   * @param parts packed by {@link NumberedFrameWriter}
   * @param aligned whether it left at a moment at which other busy gateways send too
   * @param periods how many base periods this gateway would like between ticks
   * @param ranked whether its parts must be logged as {@linkplain PartEntry#isRanked ranked}. A
   *     gateway that takes writes knows of every finalize that has been answered, and a storage
   *     node may not
   * @param usesTables false from a gateway of 0.8.0, whose parts have numbers of its own
   * @param requests for the numbers of the texts that its parts spell out
   */
  @Tag(1)
  record Frame(
      int slot,
      long generation,
      long cut,
      Deadline deadline,
      Slice schemas,
      Slice parts,
      boolean aligned,
      int periods,
      boolean ranked,
      boolean usesTables,
      Slice requests)
      implements WriteMessage {}

  /**
   * To a storage node. A part gets {@link Wait} if the node lacks the numbers that it builds on.
   */
  @Tag(4)
  record Numbered(Frame frame) implements WriteMessage {}

  /**
   * To a gateway, which ignores it unless the slot and generation are its own. It answers no frame
   * in particular, and also comes unasked when the room or a region's leader changes.
   *
   * @param done parts that are durable, packed as in a {@link io.skerry.logclient.Receipts}; true
   *     whoever leads the regions by now
   * @param clockNanos the node's monotonic clock, for {@link NodeClock}
   * @param periods the most that an active gateway would like, so that all can tick together
   * @param takesNumbers true, or a gateway of 0.8.0 would spell out every key
   * @param takesInquiries true, or a gateway of 0.8.0 would send no {@link Inquiry}
   * @param points how far the topics of the parts that are done have committed
   * @param wallMillis the node's wall clock
   * @param numbers {@link NumberAnswer}s, which come before the notices
   */
  @Tag(2)
  record Reply(
      int slot,
      long generation,
      Slice done,
      List<Notice> notices,
      Room room,
      long clockNanos,
      int periods,
      boolean takesNumbers,
      boolean takesInquiries,
      List<CommitPoint> points,
      long wallMillis,
      Slice numbers)
      implements WriteMessage {}

  /**
   * To a storage node, which replies at once with its room and a notice for each region named. It
   * then checks with the log that it still leads those that it believes it does.
   */
  @Tag(3)
  record Probe(int slot, long generation, int[] regions) implements WriteMessage {}

  /**
   * To a storage node: parts that have had no answer for a while. It treats those that it has
   * logged as if they had been sent again, and gives the others {@link Wait} or a redirection.
   *
   * @param parts packed as in a {@link io.skerry.logclient.Receipts}
   * @param getsReceipts whether the log's receipts for their topics have lately reached the gateway
   */
  @Tag(5)
  record Inquiry(int slot, long generation, Slice parts, boolean getsReceipts)
      implements WriteMessage {}

  /** News about one region. It never says that a part is absent: an earlier copy may be stored. */
  sealed interface Notice {
    int region();
  }

  /**
   * Parts were dropped: one came out of order, or the node does not lead the region yet or any
   * more, and knows of nobody who does. Send again soon, by the route of that time.
   */
  @Tag(1)
  record Wait(int region) implements Notice {}

  /**
   * The log gave this epoch to this node, which may be the sender. It is a fact, never a guess, so
   * it replaces any route of a lower epoch, and the gateway then sends again at once. If the epoch
   * is not news, it means {@link Wait}, unless it names the sender: then the region is open there.
   */
  @Tag(2)
  record Leader(int region, long epoch, String node, Address address) implements Notice {}

  /**
   * The region is sealed, and two others own its halves. The gateway divides the parts that it
   * holds between them, under the same numbers, and sends those at once.
   *
   * @param spread {@link io.skerry.base.cluster.Splits#spread}, which it needs for that
   */
  @Tag(4)
  record Split(int region, int firstChild, long spread) implements Notice {}

  /**
   * The leader is about to start the region's table again, and tells no numbers until then. So the
   * gateway forgets those that it has.
   */
  @Tag(5)
  record Renumber(int region) implements Notice {
    /** How long the leader goes on taking the old numbers. */
    public static final Duration NOTICE = Duration.ofMillis(50);
  }

  /** A later generation has used this slot, so the gateway's parts will never be acknowledged. */
  @Tag(3)
  record Superseded(int region) implements Notice {}
}
