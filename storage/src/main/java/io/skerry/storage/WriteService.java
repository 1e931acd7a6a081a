package io.skerry.storage;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.write.PartEntry;
import io.skerry.write.PartRecords;
import io.skerry.write.WriteMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes gateways' frames apart, and hands each part to its region. */
final class WriteService {
  private static final Logger LOG = LoggerFactory.getLogger(WriteService.class);

  /** Regions keep arrays by slot. */
  private static final int MAX_SLOTS = 1 << 16;

  private final Regions regions;
  private final Gateways gateways;
  private final Runnable onFirstFrame;
  private final PartRecords parts = new PartRecords();
  private final PartEntry part = new PartEntry();

  /** Calls {@code onFirstFrame} when a frame comes after a lull. */
  WriteService(NodeContext context, MemoryBudget memory, Regions regions, Runnable onFirstFrame) {
    this.regions = regions;
    this.onFirstFrame = onFirstFrame;
    gateways =
        new Gateways(context, memory, context.network().open(WriteMessage.PROTOCOL, this::receive));
  }

  Gateways gateways() {
    return gateways;
  }

  private void receive(Address from, WriteMessage message) {
    if (!(message instanceof WriteMessage.Parts frame)
        || frame.slot() < 0
        || frame.slot() >= MAX_SLOTS) {
      return;
    }
    Gateways.Session session = gateways.heardFrom(from, frame.slot(), frame.generation());
    if (!gateways.anyActive()) {
      onFirstFrame.run();
    }
    if (frame.parts().length() == 0) {
      session.oweReply();
    }
    try {
      parts.reset(frame.parts());
      while (parts.next()) {
        accept(session, parts.entry());
      }
    } catch (MalformedException e) {
      LOG.warn("dropped the rest of a frame from {}: {}", from, e.getMessage());
    }
  }

  private void accept(Gateways.Session session, Slice entry) {
    part.reset(entry);
    if (part.slot() != session.slot() || part.generation() != session.generation()) {
      throw new MalformedException("a part names another gateway than its frame");
    }
    Region region = regions.get(parts.region());
    if (region == null) {
      session.tell(regions.redirection(parts.region()));
    } else {
      region.accept(session, part.sequence(), parts.first(), entry);
    }
  }
}
