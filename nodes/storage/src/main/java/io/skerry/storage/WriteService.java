package io.skerry.storage;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.write.PartEntry;
import io.skerry.write.PartRecords;
import io.skerry.write.WriteMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes gateways' frames apart, and hands each part to its region. */
final class WriteService {
  private static final Logger LOG = LoggerFactory.getLogger(WriteService.class);

  /** Regions keep arrays by slot. */
  private static final int MAX_SLOTS = 1 << 16;

  private final NodeContext context;
  private final Regions regions;
  private final @Nullable Intake[] intakes;
  private final StorageMetrics metrics;
  private final Gateways gateways;
  private final Runnable onFirstFrame;
  private final PartRecords parts = new PartRecords();
  private final PartEntry part = new PartEntry();

  /** Calls {@code onFirstFrame} when a frame comes after a lull. */
  WriteService(Services services, Regions regions, Runnable onFirstFrame) {
    context = services.context();
    metrics = services.metrics();
    intakes = new Intake[context.cluster().regions()];
    this.regions = regions;
    this.onFirstFrame = onFirstFrame;
    gateways =
        new Gateways(
            context,
            services.memory(),
            context.network().open(WriteMessage.PROTOCOL, this::receive));
  }

  Gateways gateways() {
    return gateways;
  }

  /** Sends a region's parts to an open leader's intake, or with null back to their gateways. */
  void route(int region, @Nullable Intake intake) {
    intakes[region] = intake;
  }

  private void receive(Address from, WriteMessage message) {
    if (message instanceof WriteMessage.Parts frame && validSlot(frame.slot())) {
      takeApart(from, frame);
    } else if (message instanceof WriteMessage.Probe probe && validSlot(probe.slot())) {
      Gateways.Session session = heardFrom(from, probe.slot(), probe.generation());
      session.oweReply();
      for (int region : probe.regions()) {
        session.tell(regions.whoLeads(region));
      }
    }
  }

  private static boolean validSlot(int slot) {
    return slot >= 0 && slot < MAX_SLOTS;
  }

  private Gateways.Session heardFrom(Address from, int slot, long generation) {
    Gateways.Session session = gateways.heardFrom(from, slot, generation);
    if (!gateways.anyActive()) {
      onFirstFrame.run();
    }
    return session;
  }

  private void takeApart(Address from, WriteMessage.Parts frame) {
    Gateways.Session session = heardFrom(from, frame.slot(), frame.generation());
    boolean late = frame.deadline().hasPassed(context);
    try {
      parts.reset(frame.parts());
      while (parts.next()) {
        if (late) {
          session.tell(new WriteMessage.Wait(parts.region()));
        } else {
          accept(session, parts.entry());
        }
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
    int region = parts.region();
    Intake intake = region < intakes.length ? intakes[region] : null;
    if (intake == null) {
      metrics.partsDropped.increment();
      session.tell(regions.redirection(region));
    } else {
      intake.accept(session, part.sequence(), parts.first(), entry);
    }
  }
}
