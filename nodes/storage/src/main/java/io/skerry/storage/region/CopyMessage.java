package io.skerry.storage.region;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Protocol;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.lsm.cache.KeptObjects.Cached;
import java.util.List;

/** The messages of {@link PeerCopies}. An answer repeats its question's id, and any may be lost. */
public sealed interface CopyMessage {
  Protocol<CopyMessage> PROTOCOL = Protocol.of(23, CopyMessage.class);

  /** Asks what the node's cache has of a region at one checkpoint. */
  @Since(feature = Feature.START_WITHOUT_STORE)
  @Tag(1)
  record AskList(long id, int region, long version) implements CopyMessage {}

  /** In the order in which they are to be fetched. Empty if it is at another checkpoint. */
  @Since(feature = Feature.START_WITHOUT_STORE)
  @Tag(2)
  record Listed(long id, List<Cached> objects) implements CopyMessage {}

  @Since(feature = Feature.START_WITHOUT_STORE)
  @Tag(3)
  record AskPiece(long id, Cached object, int offset) implements CopyMessage {}

  /** Empty if the cache has lost it. */
  @Since(feature = Feature.START_WITHOUT_STORE)
  @Tag(4)
  record Piece(long id, Slice bytes) implements CopyMessage {}
}
