package io.skerry.log.raft;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ReceiptRequests;
import io.skerry.logclient.Receipts;
import io.skerry.logclient.Recipient;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A log node's channel to its clients, for all its topics. It gathers the receipts of a turn into
 * one message for each gateway, and holds back the answers that nobody waits for, so that a storage
 * node is not woken for each append.
 */
public final class Clients implements Network.Channel<LogMessage> {
  private static final long DELAY_NANOS = LogMessage.Committed.DELAY.toNanos();

  /** A client's appends that were under way when it asked are committed within this time. */
  private static final long HURRY_NANOS = 100_000_000;

  private static final int MAX_RECIPIENTS_KEPT = 256;

  /** The committed appends that one client has not been told of. */
  private static final class Untold {
    int[] topics = new int[16];
    long[] ids = new long[16];
    int count;
    long sinceNanos;
    long hurriedNanos;
    boolean hurried;
  }

  /** The receipts that one gateway gets at the end of this turn. */
  private record Gathered(Recipient recipient, ByteWriter parts) {}

  private final Loop loop;
  private final Network.Channel<LogMessage> channel;
  private final Network.Channel<Receipts> receipts;
  private final Map<Address, Untold> untold = new LinkedHashMap<>();
  private final Map<Slice, Gathered> gathered = new LinkedHashMap<>();
  private final Set<Address> toTell = new LinkedHashSet<>();
  private boolean turnEndArranged;

  public Clients(NodeContext context, Network.Channel<LogMessage> channel) {
    loop = context.loop();
    this.channel = channel;
    receipts = context.network().open(Receipts.PROTOCOL, (_, _) -> {});
  }

  /** What was held back goes first, so that a client hears of its appends in order. */
  @Override
  public void send(Address to, LogMessage message) {
    tell(to, untold.get(to));
    channel.send(to, message);
  }

  /** Sends the receipts that a committed append asked for, and its client's answer later. */
  void onCommitted(Address client, LogMessage.Append append) {
    ReceiptRequests.forEach(append.receipts(), this::gather);
    Untold known = untold.computeIfAbsent(client, _ -> new Untold());
    if (known.count == 0) {
      known.sinceNanos = loop.nowNanos();
    } else if (known.count == known.ids.length) {
      known.topics = Arrays.copyOf(known.topics, 2 * known.count);
      known.ids = Arrays.copyOf(known.ids, 2 * known.count);
    }
    known.topics[known.count] = append.topic();
    known.ids[known.count++] = append.id();
    if (known.hurried) {
      toTell.add(client);
    }
    if (!turnEndArranged) {
      turnEndArranged = true;
      loop.atTurnEnd(this::endTurn);
    }
  }

  /** How many clients have appended in the last few seconds. */
  public int appenders() {
    return untold.size();
  }

  /** See {@link LogMessage.Hurry}. */
  public void hurry(Address client) {
    Untold known = untold.computeIfAbsent(client, _ -> new Untold());
    known.hurried = true;
    known.hurriedNanos = loop.nowNanos();
    tell(client, known);
  }

  /** To be called ten times a second. */
  public void tick() {
    long nowNanos = loop.nowNanos();
    untold.forEach(
        (client, known) -> {
          known.hurried &= nowNanos - known.hurriedNanos < HURRY_NANOS;
          if (nowNanos - known.sinceNanos >= DELAY_NANOS) {
            tell(client, known);
          }
        });
    untold
        .values()
        .removeIf(
            known ->
                !known.hurried
                    && known.count == 0
                    && nowNanos - known.sinceNanos > 4 * DELAY_NANOS);
  }

  private void gather(Slice recipient, Slice parts) {
    Gathered known = gathered.get(recipient);
    if (known == null) {
      known = new Gathered(Recipient.decode(recipient), new ByteWriter());
      gathered.put(known.recipient.bytes(), known);
    }
    known.parts.write(parts);
  }

  private void endTurn() {
    turnEndArranged = false;
    for (Gathered each : gathered.values()) {
      if (each.parts.size() > 0) {
        receipts.send(
            each.recipient.address(), new Receipts(each.recipient.id(), each.parts.slice()));
        each.parts.reset();
      }
    }
    if (gathered.size() > MAX_RECIPIENTS_KEPT) {
      gathered.clear();
    }
    toTell.forEach(client -> tell(client, untold.get(client)));
    toTell.clear();
  }

  private void tell(Address client, @Nullable Untold known) {
    if (known != null && known.count > 0) {
      int[] topics = Arrays.copyOf(known.topics, known.count);
      channel.send(client, new LogMessage.Committed(topics, Arrays.copyOf(known.ids, known.count)));
      known.count = 0;
    }
  }
}
