package io.skerry.storage.region;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Protocol;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.logclient.RegionState;
import java.util.List;

/** Messages between storage nodes. They only save time: losing any of them is safe. */
public sealed interface PeerMessage {
  Protocol<PeerMessage> PROTOCOL = Protocol.of(6, PeerMessage.class);

  int region();

  /**
   * From a move's target to the leader, as it begins to catch up and as it claims {@code epoch}.
   */
  @Tag(1)
  record Taking(int region, long epoch) implements PeerMessage {}

  /** From a move's target, once it takes writes, and in answer to {@link StillThere}. */
  @Tag(2)
  record Took(int region, RegionState state) implements PeerMessage {}

  /** From a deposed leader to a target that it has not heard from since its claim. */
  @Tag(3)
  record StillThere(int region) implements PeerMessage {}

  /** From a follower that is short of memory, to the leader. */
  @Tag(4)
  record PleaseFlush(int region, long sequence) implements PeerMessage {}

  /** To the leader, from a node that finds the table of this checkpoint missing or damaged. */
  @Tag(5)
  record TableLost(int region, long version) implements PeerMessage {}

  /** To whoever may delete these, from a node whose readers may still open them. */
  @Tag(6)
  record StillReading(int region, List<String> objects) implements PeerMessage {}

  /** From a move's target to the leader, once it has the manifest. */
  @Since(feature = Feature.STORED_RESULTS)
  @Tag(7)
  record AskResults(int region) implements PeerMessage {}

  /** The answer, if there is one: coded {@link io.skerry.query.cache.StoredResults}. */
  @Since(feature = Feature.STORED_RESULTS)
  @Tag(8)
  record Results(int region, Slice coded) implements PeerMessage {}
}
