package io.skerry.log.service;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.logclient.CommitPoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.logclient.Receipts;
import io.skerry.logclient.Recipient;
import io.skerry.logclient.RegionState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A log node's channel to its clients, for all its topics. It gathers the receipts of a turn into
 * one message for each gateway, and holds back the answers that nobody waits for, so that a storage
 * node is not woken for each batch.
 */
public final class Clients implements Network.Channel<LogMessage> {
  private static final long DELAY_NANOS = LogMessage.Committed.DELAY.toNanos();
  private static final int MAX_RECIPIENTS_KEPT = 256;

  /** The last commit in each topic that the next message to some process tells of. */
  private static final class Points {
    // By topic. An index is 0 if there is nothing to tell.
    private long[] terms = {};
    private long[] indexes = {};

    void add(CommitPoint point) {
      int topic = point.topic();
      if (topic >= indexes.length) {
        terms = Arrays.copyOf(terms, topic + 1);
        indexes = Arrays.copyOf(indexes, topic + 1);
      }
      terms[topic] = point.term();
      indexes[topic] = point.index();
    }

    List<CommitPoint> take() {
      List<CommitPoint> all = new ArrayList<>();
      for (int topic = 0; topic < indexes.length; topic++) {
        if (indexes[topic] > 0) {
          all.add(new CommitPoint(topic, terms[topic], indexes[topic]));
          indexes[topic] = 0;
        }
      }
      return all;
    }
  }

  /** A client that sends batches, and those that are committed without its knowing. */
  private static final class Appender {
    final Address address;
    final Points points = new Points();
    long[] untold = new long[16];
    int count;
    long untoldSinceNanos;
    long heardNanos;

    /** How many of its batches have arrived, and how many of them it waits for. */
    long arrived;

    long hurried;
    boolean due;

    Appender(Address address) {
      this.address = address;
    }
  }

  /** A batch until each of its stretches is committed, or one has failed. */
  final class OpenBatch {
    private final Appender client;
    private final long id;
    private final long number;

    /** Its stretches that are not committed, and one more while it is being dealt out. */
    private int open = 1;

    private boolean failed;
    private final List<LogMessage.Refusal> refusals = new ArrayList<>(0);
    private boolean receiptsSent = true;

    private OpenBatch(Appender client, long id) {
      this.client = client;
      this.id = id;
      number = ++client.arrived;
    }

    Address client() {
      return client.address;
    }

    /** One more {@link #settle} must come before the batch is committed. */
    void expect() {
      open++;
    }

    void at(CommitPoint point) {
      client.points.add(point);
    }

    void settle() {
      if (--open > 0 || failed) {
        return;
      }
      if (!refusals.isEmpty()) {
        send(client.address, new LogMessage.Spill(id, refusals, client.points.take()));
      } else if (receiptsSent) {
        holdBack(client, id, number <= client.hurried);
      } else {
        send(
            client.address, new LogMessage.Committed(new long[] {id}, false, client.points.take()));
      }
    }

    /** Its records of a region were judged, and may not be stored. */
    void refuse(int region, RegionState state) {
      var refusal = new LogMessage.Refusal(region, state);
      if (!refusals.contains(refusal)) {
        refusals.add(refusal);
      }
    }

    void fail() {
      if (!failed) {
        failed = true;
        send(client.address, new LogMessage.Spill(id, List.of(), List.of()));
      }
    }

    void withholdReceipts(int fullTopic) {
      receiptsSent = false;
      send(client.address, new LogMessage.Pressure(fullTopic));
    }
  }

  /** The receipts that one gateway gets at the end of this turn. */
  final class Outbox {
    private final Recipient recipient;
    private final ByteWriter parts = new ByteWriter();
    private final Points points = new Points();

    private Outbox(Recipient recipient) {
      this.recipient = recipient;
    }

    void at(CommitPoint point) {
      points.add(point);
    }

    void add(int region, long cut) {
      if (parts.size() == 0) {
        arrangeTurnEnd();
        filled.add(this);
      }
      ReceiptRecords.write(parts, region, cut);
    }
  }

  private final Loop loop;
  private final Network.Channel<LogMessage> channel;
  private final Network.Channel<Receipts> receipts;
  private final Map<Address, Appender> appenders = new LinkedHashMap<>();
  private final Map<Slice, Outbox> outboxes = new HashMap<>();
  private final List<Outbox> filled = new ArrayList<>();
  private final List<Appender> due = new ArrayList<>();

  public Clients(NodeContext context, Network.Channel<LogMessage> channel) {
    loop = context.loop();
    this.channel = channel;
    receipts = context.network().open(Receipts.PROTOCOL, (_, _) -> {});
  }

  /**
   * What was held back goes first, so that a client hears of its entries in order. The frequent
   * messages that tell of none overtake it. A reader applies only the entries that it needs.
   */
  @Override
  public void send(Address to, LogMessage message) {
    Appender client = appenders.get(to);
    if (client != null
        && !(message instanceof LogMessage.Confirmed || message instanceof LogMessage.Headroom)) {
      tell(client);
    }
    channel.send(to, message);
  }

  OpenBatch open(Address from, LogMessage.Batch batch) {
    Appender client = appenders.computeIfAbsent(from, Appender::new);
    client.heardNanos = loop.nowNanos();
    OpenBatch open = new OpenBatch(client, batch.id());
    if (batch.hurry()) {
      // One answer serves it and the earlier ones, since each has the client visit all its regions.
      client.hurried = client.arrived;
    } else if (client.heardNanos - client.untoldSinceNanos >= DELAY_NANOS * 9 / 10) {
      // The client has just run, so its caches are warm.
      tell(client);
    }
    return open;
  }

  /** Where the receipts for a coded {@link Recipient} go; null for an empty one. */
  @Nullable Outbox outboxOf(Slice recipient) {
    Outbox known = outboxes.get(recipient);
    if (known == null && recipient.length() > 0) {
      if (outboxes.size() == MAX_RECIPIENTS_KEPT) {
        outboxes.clear();
      }
      known = new Outbox(Recipient.decode(recipient));
      outboxes.put(known.recipient.bytes(), known);
    }
    return known;
  }

  /** How many clients have sent batches in the last few seconds. */
  public int appenders() {
    return appenders.size();
  }

  /** See {@link LogMessage.Hurry}. */
  public void hurry(Address from) {
    Appender client = appenders.get(from);
    if (client != null) {
      client.hurried = client.arrived;
      tell(client);
    }
  }

  /** To be called ten times a second. */
  public void tick() {
    long nowNanos = loop.nowNanos();
    for (var each = appenders.values().iterator(); each.hasNext(); ) {
      Appender client = each.next();
      if (nowNanos - client.untoldSinceNanos >= DELAY_NANOS) {
        tell(client);
      }
      if (client.count == 0 && nowNanos - client.heardNanos > 4 * DELAY_NANOS) {
        // Nothing would send what is held back from now on.
        client.hurried = client.arrived;
        each.remove();
      }
    }
  }

  private void holdBack(Appender client, long id, boolean hurried) {
    if (client.count == 0) {
      client.untoldSinceNanos = loop.nowNanos();
    } else if (client.count == client.untold.length) {
      client.untold = Arrays.copyOf(client.untold, 2 * client.count);
    }
    client.untold[client.count++] = id;
    if (hurried && !client.due) {
      arrangeTurnEnd();
      client.due = true;
      due.add(client);
    }
  }

  private void arrangeTurnEnd() {
    if (filled.isEmpty() && due.isEmpty()) {
      loop.atTurnEnd(this::endTurn);
    }
  }

  private void endTurn() {
    for (Outbox outbox : filled) {
      Recipient to = outbox.recipient;
      receipts.send(
          to.address(), new Receipts(to.id(), outbox.parts.slice(), outbox.points.take()));
      outbox.parts.reset();
    }
    filled.clear();
    for (Appender client : due) {
      client.due = false;
      tell(client);
    }
    due.clear();
  }

  private void tell(Appender client) {
    if (client.count > 0) {
      long[] ids = Arrays.copyOf(client.untold, client.count);
      client.count = 0;
      channel.send(client.address, new LogMessage.Committed(ids, true, client.points.take()));
    }
  }
}
