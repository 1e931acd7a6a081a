package io.skerry.cli.node;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.cli.options.Settings;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.LogClient;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.logclient.Receipts;
import io.skerry.logclient.Recipient;
import io.skerry.logclient.RegionState;
import io.skerry.runtime.security.Tokens;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine;

/**
 * Stands in for the storage nodes and gateways of Tidewire's day, as the log sees them. Each has a
 * loop and connections of its own. See the script beside this file.
 */
public final class LogLoad {
  private static final int CLIENTS = Integer.getInteger("clients");
  private static final int REGIONS = Integer.getInteger("regions");
  private static final int ENTRIES_PER_SECOND = Integer.getInteger("rate");
  private static final Slice ENTRY = Slice.of(new byte[Integer.getInteger("entry")]);
  private static final int GATEWAYS = 3;
  private static final long TICK_NANOS = 40_000_000;
  private static final long BURST_NANOS = 4_000_000;

  private static final List<Recipient> gateways = new CopyOnWriteArrayList<>();
  private static final CountDownLatch unclaimed = new CountDownLatch(REGIONS);

  /** By tick, the time from its start to its last receipt. */
  private static final Map<Long, Long> waits = new ConcurrentHashMap<>();

  private static volatile double share;

  public static void main(String[] arguments) throws InterruptedException {
    for (int i = 0; i < GATEWAYS + CLIENTS; i++) {
      int client = i - GATEWAYS;
      start(arguments[0], i, client < 0 ? LogLoad::read : context -> write(context, client));
    }
    unclaimed.await();
    // Cold code would be overloaded, which is another matter than its cost.
    for (int step = 1; step <= 100; step++) {
      share = step / 100.0;
      Thread.sleep(300);
    }
    for (IO.println("ready"); IO.readln() != null; waits.clear()) {
      double[] millis = waits.values().stream().mapToDouble(wait -> wait / 1e6).sorted().toArray();
      if (millis.length == 0) {
        IO.println("no receipts: the log is overloaded");
        continue;
      }
      IO.println(
          "a tick's last receipt, ms: p50 %.1f, p90 %.1f, p99 %.1f, max %.1f"
              .formatted(
                  millis[millis.length / 2],
                  millis[millis.length * 9 / 10],
                  millis[millis.length * 99 / 100],
                  millis[millis.length - 1]));
    }
  }

  private static void start(String work, int number, Consumer<NodeContext> job) {
    RoleOptions role =
        new RoleOptions() {
          @Override
          public Role role() {
            return Role.STORAGE;
          }

          @Override
          public long heapBytes(boolean small) {
            return 64 << 20;
          }

          @Override
          public Built build(NodeContext context, Supplier<Tokens> tokens) {
            job.accept(context);
            return new Built(
                new Node() {
                  @Override
                  public boolean ready() {
                    return true;
                  }

                  @Override
                  public void prepareToStop(Runnable done) {
                    done.run();
                  }
                },
                List.of());
          }
        };
    NodeCommand command =
        new NodeCommand() {
          @Override
          RoleOptions roleOptions() {
            return role;
          }
        };
    String options =
        "--id s%d --store %s/store --dir %s/s%d --listen 127.0.0.1:%d"
            .formatted(number, work, work, number, 21_000 + 2 * number);
    Thread.ofPlatform()
        .start(() -> Settings.registerTypes(new CommandLine(command)).execute(options.split(" ")));
  }

  private static void read(NodeContext context) {
    Log log = new LogClient(context);
    context
        .network()
        .open(
            Receipts.PROTOCOL,
            (_, receipts) -> {
              ReceiptRecords cursor = new ReceiptRecords();
              long tick = 0;
              for (cursor.reset(receipts.parts()); cursor.next(); tick = cursor.cut()) {
                if (cursor.cut() != tick) {
                  waits.merge(
                      cursor.cut(), System.nanoTime() - cursor.cut() * TICK_NANOS, Math::max);
                }
              }
            });
    gateways.add(new Recipient(1, context.self().address()));
    int[] all = IntStream.range(0, REGIONS).toArray();
    atRandom(context.loop(), 28.0 / GATEWAYS, () -> log.confirm(all, _ -> {}));
  }

  private static void write(NodeContext context, int client) {
    Log log = new LogClient(context);
    Loop loop = context.loop();
    List<Region> regions = new ArrayList<>();
    for (int id = client; id < REGIONS; id += CLIENTS) {
      regions.add(new Region(log, id));
    }
    tick(loop, regions, BURST_NANOS * client / CLIENTS);
    Supplier<Region> any = () -> regions.get(loop.random().nextInt(regions.size()));
    atRandom(loop, 190.0 / CLIENTS, () -> log.confirm(new int[] {any.get().id}, _ -> {}));
    atRandom(
        loop,
        10.0 / CLIENTS,
        () -> {
          Region region = any.get();
          log.read(region.id, region.checkpoint.sequence() + 1, 8 << 20, _ -> {});
        });
  }

  private static void tick(Loop loop, List<Region> regions, long offsetNanos) {
    long tick = (loop.nowNanos() - offsetNanos) / TICK_NANOS;
    double chance = share * ENTRIES_PER_SECOND * (TICK_NANOS / 1e9) / REGIONS / GATEWAYS;
    for (Recipient gateway : gateways) {
      for (Region region : regions) {
        if (loop.random().nextDouble() < chance) {
          region.writer.append(ENTRY, gateway, tick);
        }
      }
    }
    loop.after(
        Duration.ofNanos((tick + 1) * TICK_NANOS + offsetNanos - loop.nowNanos()),
        () -> tick(loop, regions, offsetNanos));
  }

  private static void atRandom(Loop loop, double perSecond, Runnable task) {
    loop.after(
        Duration.ofNanos((long) (loop.random().nextExponential() * 1e9 / perSecond)),
        () -> {
          if (unclaimed.getCount() == 0) {
            task.run();
          }
          atRandom(loop, perSecond, task);
        });
  }

  private static final class Region implements Log.WriterListener {
    final int id;
    Log.RegionWriter writer;
    Checkpoint checkpoint;
    long committed;
    boolean flushing;

    Region(Log log, int id) {
      this.id = id;
      log.claim(
          id,
          0,
          this,
          result -> {
            var won = (Log.ClaimResult.Won) result;
            writer = won.writer();
            checkpoint = won.state().checkpoint();
            unclaimed.countDown();
          });
    }

    @Override
    public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
      committed = sequence;
    }

    @Override
    public void onFenced(RegionState state) {
      throw new IllegalStateException("nobody else claims a region");
    }

    @Override
    public void onFlushWanted() {
      if (!flushing && committed > checkpoint.sequence()) {
        flushing = true;
        Checkpoint next =
            checkpoint.next(committed, "manifests/0/%d/1-1-1-%d.manifest".formatted(id, committed));
        writer.publish(
            next,
            () -> {
              checkpoint = next;
              flushing = false;
            });
      }
    }
  }
}
