import com.sun.management.ThreadMXBean;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.base.env.Protocol;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Population;
import io.skerry.bench.grid.Source;
import io.skerry.bench.grid.Workload;
import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.Encoder;
import io.skerry.bench.wire.GzipEncoder;
import io.skerry.bench.wire.LineProtocolEncoder;
import io.skerry.bench.wire.RemoteWriteEncoder;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.control.wire.Session;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.GatewaySettings;
import io.skerry.gateway.PackedRows;
import io.skerry.gateway.Packer;
import io.skerry.gateway.WriteResult;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.logclient.ReceiptRecords;
import io.skerry.logclient.Receipts;
import io.skerry.rows.Digests;
import io.skerry.rows.NumberedRows;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import io.skerry.write.NumberAnswer;
import io.skerry.write.NumberRequest;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.Room;
import io.skerry.write.TablePrefix;
import io.skerry.write.WriteMessage;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;

/**
 * What one of the day's three gateways spends between bodies and answers, without its sockets. Its
 * own classes parse on one thread and decide on another, in ticks of 40 ms, and every sixteenth
 * tick's frames are checked against a parser that knows no keys. After a full build:
 *
 * <pre>
 * java -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages -Xms3g -Xmx3g -Xmn256m \
 *   -cp 'edge/cli/target/lib/*:testing/testkit/target/classes' \
 *   tools/bench/gateway-cost/GatewayCost.java NODES SEED [TICKS [SENDER,...]]
 * </pre>
 *
 * <p>With {@code -Dcold=true} the gateway learns keys' numbers but never finds them, as in the
 * first minute after a start. {@code TakeTurns.java} compares builds.
 */
public final class GatewayCost {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int TICKS_PER_SECOND = 25;
  private static final int GATEWAYS = 3;
  private static final int REGIONS_PER_NODE = 80;
  private static final int WARM_TICKS = 60;
  private static final boolean COLD = Boolean.getBoolean("cold");

  private static final class Sender {
    final String name;
    final Workload workload;
    final Encoder encoder;
    final boolean gzip;
    long batch;
    double due;
    long points;
    long parseNanos;
    long packNanos;
    long allocated;

    Sender(String name, Source source, long rate, int lines, boolean shuffled, boolean gzip) {
      this.name = name;
      this.gzip = gzip;
      boolean meters = source == Source.COLLECTED;
      workload =
          new Workload(
              "tl3k9a",
              seed,
              meters ? 20 * rate : rate * 5 / 2,
              10,
              lines,
              shuffled,
              source == Source.SCRAPED,
              meters,
              false,
              0,
              shards++,
              6,
              1_799_000_000_000L,
              rate,
              0,
              new Population(!meters, 3, 2000, source));
      Grid grid = new Grid(workload);
      Encoder lineEncoder =
          gzip ? new GzipEncoder(new LineProtocolEncoder(grid)) : new LineProtocolEncoder(grid);
      encoder = source == Source.SCRAPED ? new RemoteWriteEncoder(grid) : lineEncoder;
    }

    Slice next() {
      Body body = encoder.encode(batch++, false);
      return Slice.of(Arrays.copyOf(body.array(), body.length()));
    }

    RoutedRows parse(WriteParser parser, Slice body) {
      return (workload.scattered()
              ? parser.remoteWrite(body, false, RequestLabels.NONE)
              : parser.lineProtocol(body, gzip, Precision.NANOSECONDS, DB, 0))
          .rows();
    }
  }

  private record Request(Sender sender, Slice body) {}

  private record Sent(Address to, WriteMessage message) {}

  private static final RequestLabels DB = RequestLabels.of(Map.of("db", Source.DB));

  /** A caller that has loaded several builds can have them take turns. Ticks below 0 warm up. */
  public static IntConsumer beforeTick = _ -> {};

  private static long seed;
  private static int shards;

  private final Map<Protocol<?>, Network.Receiver<?>> receivers = new HashMap<>();
  private final List<Sent> sent = new ArrayList<>();
  private final SimWorld world;
  private final SimHost host;
  private final GatewayNode gateway;
  private final WriteParser parser;
  private final WriteParser plainParser;
  private final Packer packer;
  private final ExecutorService parsing =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform()
              .daemon()
              .name("parser-" + Thread.currentThread().getName())
              .factory());
  private final long[][] tables;
  private final int[] tableSizes;
  private final int[] numbersByHash = new int[1 << 25];
  private NodeContext context;
  private long sendNanos;
  private long receiptNanos;
  private long unanswered;
  private long parts;

  /** The sum of a hash of each row that was written, less that of each that was sent. */
  private long difference;

  private GatewayCost(int nodes) {
    int regions = REGIONS_PER_NODE * nodes;
    tables = new long[regions][16];
    tableSizes = new int[regions];
    var logs = Map.of("l1", "", "l2", "", "l3", "");
    world = new SimWorld(seed, ClusterSpec.plan("cost", regions, 60, List.of("site"), logs));
    host = world.addHost(Role.GATEWAY, "g1");
    gateway = host.start(given -> new GatewayNode(intercept(given), GatewaySettings.defaults()));
    world.addHost(Role.CONTROLLER, "c1").start(this::identify);
    for (int region = 0; region < regions; region++) {
      int id = region;
      Address node =
          new Address("s" + Math.floorMod(Long.hashCode(id * 0x9E3779B97F4A7C15L), nodes), 1);
      host.post(() -> gateway.routes().hint(id, 1, node));
    }
    for (int round = 0; round < 100; round++) {
      world.runFor(Duration.ofMillis(100));
      answer(false);
    }
    parser = new WriteParser(gateway.partitioner());
    parser.setKnownKeys(gateway.knownKeys());
    plainParser = new WriteParser(gateway.partitioner());
    packer = gateway.newPacker();
  }

  public static void main(String[] args) throws Exception {
    seed = Long.parseLong(args[1]);
    int ticks = args.length > 2 ? Integer.parseInt(args[2]) : 300;
    List<Sender> senders =
        new ArrayList<>(
            List.of(
                new Sender("telegraf", Source.PUSHED, 1_000_000, 25, false, true),
                new Sender("client", Source.PUSHED, 1_000_000, 25, false, false),
                new Sender("prometheus", Source.SCRAPED, 1_500_000, 2000, true, false),
                new Sender("vmagent", Source.SCRAPED, 500_000, 10_000, false, false),
                new Sender("head-end", Source.COLLECTED, 1_000_000, 1000, true, true)));
    senders.removeIf(sender -> args.length > 3 && !args[3].contains(sender.name));
    new GatewayCost(Integer.parseInt(args[0])).run(senders, ticks);
  }

  private void run(List<Sender> senders, int ticks) throws Exception {
    for (Sender sender : senders) {
      long firstPoints = COLD ? 500_000 : sender.workload.series() * 11 / 8;
      while (sender.batch * sender.workload.pointsPerBatch() < firstPoints) {
        List<Request> requests = new ArrayList<>();
        while (requests.size() * sender.workload.pointsPerBatch() < 50_000) {
          requests.add(new Request(sender, sender.next()));
        }
        tick(requests, false);
      }
    }
    for (int tick = -WARM_TICKS; tick < ticks; tick++) {
      beforeTick.accept(tick);
      List<Request> requests = new ArrayList<>();
      for (Sender sender : senders) {
        if (tick == 0) {
          sendNanos = receiptNanos = parts = 0;
          sender.points = sender.parseNanos = sender.packNanos = sender.allocated = 0;
        }
        sender.due += (double) sender.workload.pointsPerSecond() / GATEWAYS / TICKS_PER_SECOND;
        for (; sender.due > 0; sender.due -= sender.workload.pointsPerBatch()) {
          requests.add(
              world.random().nextInt(requests.size() + 1), new Request(sender, sender.next()));
        }
      }
      tick(requests, tick % 16 == 0);
    }
    double perCore = 1e9 * ticks / TICKS_PER_SECOND / GATEWAYS;
    long all = sendNanos + receiptNanos;
    for (Sender sender : senders) {
      double points = sender.points;
      all += sender.parseNanos + sender.packNanos;
      System.out.printf(
          "%-11s parse %5.1f  pack %5.1f ns a point, %3.0f bytes%n",
          sender.name,
          sender.parseNanos / points,
          sender.packNanos / points,
          sender.allocated / points);
    }
    System.out.printf(
        "loop        send %.3f  receipts %.3f cores, %d parts a tick; in all %.3f cores for the"
            + " day%n",
        sendNanos / perCore, receiptNanos / perCore, parts / ticks, all / perCore);
  }

  private void tick(List<Request> requests, boolean checks) throws Exception {
    List<PackedRows> packed =
        parsing.submit(() -> requests.stream().map(this::pack).toList()).get();
    for (Request request : checks ? requests : List.<Request>of()) {
      RoutedRows rows = request.sender.parse(plainParser, request.body);
      for (int row = 0; row < rows.count(); row++) {
        int region = gateway.partitioner().regionOf(rows.partition(row));
        long key = hash(region, rows.key(row));
        difference +=
            hash(key, hash(region, rows.schema(row).bytes()), rows.nanos(row), rows.values(row));
      }
    }
    unanswered += packed.size();
    host.post(() -> packed.forEach(this::write));
    do {
      long start = THREADS.getCurrentThreadCpuTime();
      world.runFor(Duration.ofMillis(1000 / TICKS_PER_SECOND));
      sendNanos += THREADS.getCurrentThreadCpuTime() - start;
      answer(checks);
    } while (unanswered > 0);
    if (difference != 0) {
      throw new AssertionError("the frames do not hold the rows that were written");
    }
  }

  private void write(PackedRows rows) {
    gateway.write(
        rows,
        context.loop().nowNanos(),
        result -> {
          if (!(result instanceof WriteResult.Stored)) {
            throw new AssertionError(result);
          }
          unanswered--;
        });
  }

  private PackedRows pack(Request request) {
    Sender sender = request.sender;
    sender.allocated -= THREADS.getCurrentThreadAllocatedBytes();
    long start = THREADS.getCurrentThreadCpuTime();
    RoutedRows rows = sender.parse(parser, request.body);
    long parsed = THREADS.getCurrentThreadCpuTime();
    PackedRows packed = packer.pack(rows);
    sender.packNanos += THREADS.getCurrentThreadCpuTime() - parsed;
    sender.parseNanos += parsed - start;
    sender.allocated += THREADS.getCurrentThreadAllocatedBytes();
    sender.points += rows.points();
    return packed;
  }

  /** Does what the storage nodes and two leaders of the log would. */
  @SuppressWarnings("unchecked")
  private void answer(boolean checks) {
    List<Runnable> deliveries = new ArrayList<>();
    ByteWriter[] receipts = {new ByteWriter(), new ByteWriter()};
    for (Sent next : sent) {
      List<WriteMessage.Notice> notices = new ArrayList<>();
      ByteWriter numbers = new ByteWriter();
      if (next.message instanceof WriteMessage.Probe probe) {
        Arrays.stream(probe.regions())
            .forEach(id -> notices.add(new WriteMessage.Leader(id, 1, "", next.to)));
      } else {
        take(((WriteMessage.Numbered) next.message).frame(), receipts, numbers, checks);
      }
      if (next.message instanceof WriteMessage.Probe || numbers.size() > 0 || world.chance(0.08)) {
        var reply =
            new WriteMessage.Reply(
                0,
                1,
                Slice.EMPTY,
                notices,
                new Room(1, 1, 64 << 20, List.of(), 0),
                world.nowNanos(),
                4,
                true,
                true,
                List.of(),
                context.loop().wallMillis(),
                numbers.slice());
        var receiver = (Network.Receiver<WriteMessage>) receivers.get(WriteMessage.PROTOCOL);
        deliveries.add(() -> receiver.onMessage(next.to, reply));
      }
    }
    sent.clear();
    for (ByteWriter records : receipts) {
      var message = new Receipts(WriteMessage.recipientId(0, 1), records.slice(), List.of());
      var receiver = (Network.Receiver<Receipts>) receivers.get(Receipts.PROTOCOL);
      deliveries.add(() -> receiver.onMessage(new Address("l1", 1), message));
    }
    deliveries.forEach(host::post);
    long start = THREADS.getCurrentThreadCpuTime();
    world.runFor(Duration.ofNanos(1000));
    receiptNanos += THREADS.getCurrentThreadCpuTime() - start;
  }

  private void take(
      WriteMessage.Frame frame, ByteWriter[] receipts, ByteWriter answers, boolean checks) {
    var reader = new NumberedFrameReader(new Digests(0));
    reader.read(frame);
    ByteReader in = new ByteReader(frame.parts());
    NumberedRows row = new NumberedRows();
    for (int part = 0; part < reader.parts(); part++, parts++) {
      int region = reader.region(part);
      for (int field = 0; field < 6; field++) {
        in.readVarLong();
      }
      in.readSized();
      List<Long> spelled = new ArrayList<>();
      ByteWriter numbers = new ByteWriter();
      for (ByteReader texts = new ByteReader(in.readSized()); texts.hasRemaining(); ) {
        spelled.add(hash(region, texts.readSized()));
        numbers.writeInt(numberOf(region, spelled.getLast()));
      }
      int known = reader.knownTexts(part);
      row.reset(in.array(), in.position(), in.remaining());
      for (int index = reader.firstRow(part); index < reader.endRow(part) && row.next(); index++) {
        if (checks) {
          long key = row.key() < known ? tables[region][row.key()] : spelled.get(row.key() - known);
          long schema =
              row.schema() < known
                  ? tables[region][row.schema()]
                  : spelled.get(row.schema() - known);
          difference -=
              hash(
                  key,
                  schema,
                  row.nanos(),
                  new Slice(in.array(), row.valuesOffset(), row.valuesLength()));
        }
      }
      in.skip(row.valuesOffset() + row.valuesLength() - in.position());
      ReceiptRecords.write(receipts[world.cluster().topicOf(region) % 2], region, frame.cut());
      NumberRequest request = reader.request(part);
      if (request != null) {
        var table = new TablePrefix(1, tableSizes[region], 0);
        new NumberAnswer(region, 1, table, COLD ? ofOtherKeys(request) : request, numbers.slice())
            .writeTo(answers);
      }
    }
  }

  /** A tag begins with its hash, and a schema's ends with a length of all ones. */
  private static NumberRequest ofOtherKeys(NumberRequest request) {
    byte[] tags = request.tags().toArray();
    for (int tag = 0; tag < tags.length; tag += NumberRequest.TAG_BYTES) {
      tags[tag] ^= (byte) (tags[tag + NumberRequest.TAG_BYTES - 1] == -1 ? 0 : 1);
    }
    return new NumberRequest(request.known(), Slice.of(tags));
  }

  private int numberOf(int region, long text) {
    for (int slot = (int) text; ; slot++) {
      int number = numbersByHash[slot & (numbersByHash.length - 1)] - 1;
      if (number < 0) {
        number = tableSizes[region]++;
        tables[region] =
            number < tables[region].length
                ? tables[region]
                : Arrays.copyOf(tables[region], 2 * number);
        tables[region][number] = text;
        numbersByHash[slot & (numbersByHash.length - 1)] = number + 1;
      }
      if (number < tableSizes[region] && tables[region][number] == text) {
        return number;
      }
    }
  }

  private static long hash(int region, Slice text) {
    return Partitioner.hash(text.array(), text.offset(), text.length())
        + region * 0x9E3779B97F4A7C15L;
  }

  private static long hash(long key, long schema, long nanos, Slice values) {
    return (key ^ nanos) * (hash(0, values) + schema | 1);
  }

  /** Keeps the write protocol's messages out of the simulated network, whose codec is not timed. */
  private NodeContext intercept(NodeContext given) {
    Network.Channel<WriteMessage> channel = (to, message) -> sent.add(new Sent(to, copy(message)));
    var network =
        (Network)
            Proxy.newProxyInstance(
                Network.class.getClassLoader(),
                new Class<?>[] {Network.class},
                (_, method, args) -> {
                  if (method.getName().equals("open")) {
                    receivers.put((Protocol<?>) args[0], (Network.Receiver<?>) args[1]);
                    if (args[0] == WriteMessage.PROTOCOL) {
                      return channel;
                    }
                  }
                  return method.invoke(given.network(), args);
                });
    context =
        new NodeContext(
            given.self(),
            given.incarnation(),
            given.cluster(),
            given.loop(),
            network,
            given.peers(),
            given.disk(),
            given.store(),
            given.formats(),
            given.metrics(),
            () -> 0);
    return context;
  }

  private static WriteMessage copy(WriteMessage message) {
    if (!(message instanceof WriteMessage.Numbered(var frame))) {
      return message;
    }
    return new WriteMessage.Numbered(
        new WriteMessage.Frame(
            0,
            1,
            frame.cut(),
            frame.deadline(),
            Slice.EMPTY,
            Slice.of(frame.parts().toArray()),
            true,
            1,
            true,
            true,
            Slice.of(frame.requests().toArray())));
  }

  private Object identify(NodeContext controller) {
    var channel = controller.network().open(ControlMessage.PROTOCOL, (_, _) -> {});
    Session session = new Session(1, 1);
    var identity = Optional.of(new GatewayIdentity(0, 1));
    var ack =
        new ControlMessage.Ack(
            session, 0, false, List.of(), identity, List.of(), false, false, Optional.empty(), "");
    Runnable tell =
        () -> {
          channel.send(
              host.info().address(), new ControlMessage.Offer(context.incarnation(), session));
          channel.send(host.info().address(), ack);
        };
    return controller.loop().every(Duration.ofMillis(300), tell);
  }
}
