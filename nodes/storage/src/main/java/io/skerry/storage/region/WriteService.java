package io.skerry.storage.region;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.logclient.Recipient;
import io.skerry.storage.intake.Arrival;
import io.skerry.storage.intake.Gateways;
import io.skerry.storage.intake.RegionWritePath;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import io.skerry.storage.services.StorageMetrics;
import io.skerry.storage.services.Turns;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.WriteMessage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes gateways' frames apart, and hands each part to its region. */
public final class WriteService {
  private static final Logger LOG = LoggerFactory.getLogger(WriteService.class);

  /** Regions keep arrays by slot. */
  private static final int MAX_SLOTS = 1 << 16;

  private static final int TEXTS_WARMED_TOGETHER = 256;

  private final NodeContext context;
  private final Regions regions;
  private @Nullable RegionWritePath[] intakes;
  private final StorageMetrics metrics;
  private final Gateways gateways;
  private final Runnable onFirstFrame;
  private final MemoryBudget memory;
  private final Log log;
  private final Arrival arrival;
  private final Turns turns;

  /** Whether a packed or large frame is in hand. Later messages keep their order behind it. */
  private boolean unpacking;

  private final Deque<Runnable> waiting = new ArrayDeque<>();

  /** Keeps the reads that warm the cache from being dropped. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

  /** Calls {@code onFirstFrame} when a frame comes after a lull. */
  public WriteService(Services services, Regions regions, Runnable onFirstFrame) {
    context = services.context();
    metrics = services.metrics();
    memory = services.memory();
    log = services.log();
    arrival = new Arrival(services.hasher());
    turns = new Turns(context.loop());
    intakes = new RegionWritePath[context.cluster().regions()];
    this.regions = regions;
    this.onFirstFrame = onFirstFrame;
    gateways =
        new Gateways(
            context,
            services.memory(),
            services.spiller(),
            log,
            context.network().open(WriteMessage.PROTOCOL, this::receive));
  }

  public Gateways gateways() {
    return gateways;
  }

  /** Sends a region's parts to an open leader's intake, or with null back to their gateways. */
  void route(int region, @Nullable RegionWritePath intake) {
    if (region >= intakes.length) {
      intakes = Arrays.copyOf(intakes, 2 * region);
    }
    intakes[region] = intake;
  }

  private void receive(Address from, WriteMessage message) {
    if (unpacking) {
      waiting.add(() -> receive(from, message));
    } else if (message instanceof WriteMessage.Numbered(var frame) && validSlot(frame.slot())) {
      takeApart(from, frame);
    } else if (message instanceof WriteMessage.Inquiry inquiry && validSlot(inquiry.slot())) {
      answer(heardFrom(from, inquiry.slot(), inquiry.generation()), inquiry);
    } else if (message instanceof WriteMessage.Probe probe && validSlot(probe.slot())) {
      Gateways.Session session = heardFrom(from, probe.slot(), probe.generation());
      session.oweReply();
      for (int region : probe.regions()) {
        session.tell(regions.whoLeads(region, session));
        Region open = regions.get(region);
        if (open != null) {
          open.onProbed();
        }
      }
    }
  }

  private void answer(Gateways.Session gateway, WriteMessage.Inquiry inquiry) {
    gateway.oweReply();
    ReceiptRecords parts = new ReceiptRecords();
    try {
      for (parts.reset(inquiry.parts()); parts.next(); ) {
        RegionWritePath intake = intakeOf(parts.region());
        if (intake == null) {
          gateway.tell(regions.redirection(parts.region(), gateway));
        } else {
          intake.inquire(gateway, parts.cut(), inquiry.getsReceipts());
        }
      }
    } catch (MalformedException e) {
      LOG.warn("dropped the rest of an inquiry: {}", e.getMessage());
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

  private void takeApart(Address from, WriteMessage.Frame frame) {
    try {
      if (!arrival.parts().readUnlessPacked(frame)) {
        unpack(from, frame);
        return;
      }
    } catch (MalformedException e) {
      drop(from, e);
      return;
    }
    if (arrival.parts().mostTextBytes() > memory.definitionsPerEntryBytes()) {
      unpacking = true;
      turns.add(new Unpacked(from, frame));
    } else {
      handOut(from, frame);
    }
  }

  private void drop(Address from, MalformedException cause) {
    LOG.warn("dropped a frame from {}: {}", from, cause.getMessage());
  }

  /** Its keys may take seconds, and a node that is silent for one counts as down. */
  private void unpack(Address from, WriteMessage.Frame frame) {
    unpacking = true;
    context
        .loop()
        .offload(
            Loop.Pool.JOURNAL,
            () -> {
              arrival.parts().read(frame);
              return new Unpacked(from, frame);
            },
            turns::add,
            failure -> {
              if (!(failure instanceof MalformedException malformed)) {
                throw new IllegalStateException("could not read a frame", failure);
              }
              drop(from, malformed);
              resume();
            });
  }

  private void resume() {
    unpacking = false;
    while (!unpacking && !waiting.isEmpty()) {
      waiting.removeFirst().run();
    }
  }

  /**
   * A packed or large frame that has been read. Its keys are numbered in steps, and then it is
   * handed out.
   */
  private final class Unpacked implements BooleanSupplier {
    private final Address from;
    private final WriteMessage.Frame frame;
    private int part;
    private int text;

    Unpacked(Address from, WriteMessage.Frame frame) {
      this.from = from;
      this.frame = frame;
    }

    @Override
    public boolean getAsBoolean() {
      var _ = begin(from, frame);
      for (NumberedFrameReader parts = arrival.parts(); part < parts.parts(); part++, text = 0) {
        RegionWritePath intake = intakeOf(parts.region(part));
        if (intake != null
            && (text = intake.prepare(arrival, part, text)) < parts.spelledTexts(part)) {
          return true;
        }
      }
      handOut(from, frame);
      resume();
      return false;
    }
  }

  private Gateways.Session begin(Address from, WriteMessage.Frame frame) {
    Gateways.Session session = heardFrom(from, frame.slot(), frame.generation());
    Recipient recipient = memory.mayHearLate() ? session.recipient() : null;
    arrival.begin(frame, session, recipient, gateways.clock().hasPassed(frame.deadline()));
    return session;
  }

  private void handOut(Address from, WriteMessage.Frame frame) {
    Gateways.Session session = begin(from, frame);
    NumberedFrameReader parts = arrival.parts();
    @Nullable RegionWritePath[] byPart = new RegionWritePath[parts.parts()];
    for (int part = 0; part < byPart.length; part++) {
      byPart[part] = intakeOf(parts.region(part));
    }
    warmed = RegionWritePath.warm(byPart, frame.slot());
    for (int part = 0, warmUntil = 0; part < byPart.length; part++) {
      if (part == warmUntil) {
        warmUntil = warmTexts(byPart, part);
      }
      RegionWritePath intake = byPart[part];
      if (intake == null) {
        metrics.partsDropped.increment();
        session.tell(regions.redirection(parts.region(part), session));
      } else {
        intake.accept(arrival, part);
      }
    }
    log.expectMore(frame.aligned() && gateways.someYetToSend());
    session.onFrame(frame);
    arrival.end();
  }

  /** Warms as many parts from the first as the processor's cache keeps, and returns their end. */
  private int warmTexts(@Nullable RegionWritePath[] byPart, int first) {
    int end = first;
    int texts = 0;
    while (end < byPart.length && texts < TEXTS_WARMED_TOGETHER) {
      texts += arrival.parts().spelledTexts(end++);
    }
    if (texts > 1) {
      warmed += RegionWritePath.warmTexts(byPart, arrival.parts(), first, end);
    }
    return end;
  }

  private @Nullable RegionWritePath intakeOf(int region) {
    return region >= 0 && region < intakes.length ? intakes[region] : null;
  }
}
