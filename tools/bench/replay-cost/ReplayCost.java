import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.format.Levels;
import io.skerry.log.state.Command;
import io.skerry.log.state.Entry;
import io.skerry.log.state.TopicRegions;
import io.skerry.log.state.TopicState;
import io.skerry.log.store.DiskContents;
import io.skerry.log.store.LogSettings;
import io.skerry.log.store.LogStore;
import io.skerry.log.store.TopicLog;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Owner;
import io.skerry.runtime.store.LocalDisk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What one log node's store spends to index and to replay small entries, on one thread and a real
 * disk. It has 12 topics of 200 regions, and every region gets an entry at each tick.
 *
 * <pre>
 * java -cp 'CHECKOUT/edge/cli/target/lib/*' ReplayCost.java EMPTY_DIR  ENTRY_BYTES TICKS
 * </pre>
 *
 * <p>With entries of 45 bytes and 6,350 ticks, the last 400 ticks lie in the open segment.
 */
public final class ReplayCost implements Loop, LogStore.Listener {
  private static final int TOPICS = 12;
  private static final int REGIONS = 2400;
  private static final int PAGE_BYTES = 256 << 10;
  private static final int TICK_NANOS = 10_000_000;

  private record Task(long dueNanos, long order, Runnable body) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final Map<String, Long> cpuNanos = new TreeMap<>();
  private final Random random = new Random(1);
  private final ClusterSpec cluster =
      ClusterSpec.plan("bench", REGIONS, TOPICS, List.of(), Map.of("a", "", "b", "", "c", ""));
  private final Path directory;
  private final Reading disk;
  private final LogStore store;
  private long nowNanos;
  private long order;
  private long lastSequence;

  private ReplayCost(Path directory) throws IOException {
    this.directory = directory;
    disk = new Reading(directory);
    var formats = new FormatLevel(Levels.OF_THIS_RELEASE.newest());
    var context =
        new NodeContext(
            null, 0, cluster, this, null, null, disk, null, formats, Metrics.NONE, () -> 0);
    LogSettings settings = LogSettings.defaults();
    store = new LogStore(context, settings, DiskContents.load(disk, cluster, settings), this);
  }

  public static void main(String[] arguments) throws Exception {
    ReplayCost bench = new ReplayCost(Path.of(arguments[0]));
    int ticks = Integer.parseInt(arguments[2]);
    bench.write(Integer.parseInt(arguments[1]), ticks);
    for (String way : System.getProperty("ways", "pread").split(",")) {
      bench.disk.use(way);
      bench.replay(way + ", a third of the regions, first time", REGIONS / 3, 1);
      bench.replay(way + ", another third", REGIONS / 3, 1);
      bench.replay(way + ", the last 400 ticks", REGIONS, ticks - 400L);
      bench.disk.use(way);
      bench.dropCache();
      bench.replay(way + ", one region from a cold disk", 1, 1);
    }
  }

  /** The first quarter warms up, and is left out. */
  private void write(int entryBytes, int ticks) {
    Owner owner = new Owner("s1", 1, new Address("s1", 1));
    for (int region = 0; region < REGIONS; region++) {
      TopicLog log = store.open(cluster.topicOf(region));
      log.raiseTerm(1);
      log.append(new Entry(1, new Command.Claim(region, 0, owner)));
    }
    store.topics().forEach(ReplayCost::commit);
    List<TopicState> states =
        store.topics().stream()
            .map(
                log ->
                    new TopicState(TopicRegions.of(cluster, log.topic()), log.state().snapshot()))
            .toList();
    List<Integer> places = new ArrayList<>(IntStream.range(0, REGIONS / TOPICS).boxed().toList());
    byte[] noise = new byte[2 * entryBytes];
    random.nextBytes(noise);
    for (int tick = 1; tick <= ticks; tick++) {
      if (tick == ticks / 4) {
        cpuNanos.clear();
      }
      Collections.shuffle(places, random);
      List<Entry> entries = new ArrayList<>();
      for (TopicLog log : store.topics()) {
        ByteWriter records = new ByteWriter();
        for (int place : places) {
          int length = entryBytes * 2 / 3 + random.nextInt(entryBytes * 2 / 3 + 1);
          int region = log.topic() * places.size() + place;
          AppendRecords.write(records, region, 1, tick, new Slice(noise, 0, length));
        }
        Entry entry = new Entry(1, new Command.Records(records.slice()));
        log.append(entry);
        entries.add(entry);
      }
      timed("judging and indexing", () -> store.topics().forEach(ReplayCost::commit));
      timed(
          "judging alone",
          () ->
              IntStream.range(0, TOPICS)
                  .forEach(t -> states.get(t).apply(entries.get(t), NO_INDEX)));
      if (tick % 10 == 0) {
        timed("ticks", () -> store.tick(1));
      }
      runUntil(nowNanos + TICK_NANOS);
    }
    lastSequence = ticks;
    double entries = REGIONS * (ticks * 0.75);
    System.out.print("ns of CPU an entry:");
    cpuNanos.forEach((what, nanos) -> System.out.printf(" %s %.1f;", what, nanos / entries));
    long retained =
        store.topics().stream().mapToLong(log -> store.retainedBytes(log.topic())).sum();
    System.out.printf(" %.1f bytes of the budget%n", (double) retained / REGIONS / ticks);
  }

  private static void commit(TopicLog log) {
    log.commit(log.lastIndex(), TopicLog.Listener.NONE);
    log.forget(log.lastIndex(), 0);
  }

  /** Regions take turns, a page each, as they do when a zone fails. */
  private void replay(String what, int count, long from) throws Exception {
    List<Integer> regions = new ArrayList<>(IntStream.range(0, REGIONS).boxed().toList());
    Collections.shuffle(regions, random);
    long[] next = new long[count];
    Arrays.fill(next, from);
    long[] spent = {0, -System.nanoTime(), -deviceBytes()};
    long bytes = 0;
    for (boolean more = true; more; ) {
      more = false;
      for (int i = 0; i < count; i++) {
        if (next[i] <= lastSequence) {
          long before = threadNanos();
          Slice page = read(regions.get(i), next[i]);
          spent[0] += threadNanos() - before;
          bytes += page.length();
          for (ByteReader in = new ByteReader(page); in.hasRemaining(); next[i]++) {
            in.skip(in.readVarInt());
          }
          more = true;
        }
      }
    }
    System.out.printf(
        "%s: %.1f MB at %.0f MB a CPU-second, in %.3f s, with %.1f MB from the device%n",
        what,
        bytes / 1e6,
        bytes * 1e3 / spent[0],
        (spent[1] + System.nanoTime()) / 1e9,
        (spent[2] + deviceBytes()) / 1e6);
  }

  /** Release 0.4.0 takes no priority, so the call is put together here. */
  private Slice read(int region, long from) throws Exception {
    Slice[] page = new Slice[1];
    Consumer<Slice> keep = entries -> page[0] = entries;
    var index = store.open(cluster.topicOf(region)).region(region);
    List<Object> arguments = new ArrayList<>(List.of(index, from, lastSequence, PAGE_BYTES, keep));
    if (READ.getParameterCount() > arguments.size()) {
      arguments.addFirst(READ.getParameterTypes()[0].getEnumConstants()[0]);
    }
    READ.invoke(store, arguments.toArray());
    runUntil(nowNanos);
    if (page[0].length() == 0) {
      throw new IllegalStateException("no entry " + from + " of region " + region);
    }
    return page[0];
  }

  private void dropCache() throws Exception {
    for (String name : disk.list()) {
      String input = "if=" + directory.resolve(name);
      new ProcessBuilder("dd", input, "iflag=nocache", "count=0", "status=none").start().waitFor();
    }
  }

  private static long deviceBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("read_bytes"))
        .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
        .sum();
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void timed(String what, Runnable body) {
    long before = threadNanos();
    body.run();
    cpuNanos.merge(what, threadNanos() - before, Long::sum);
  }

  private void runUntil(long endNanos) {
    while (!tasks.isEmpty() && tasks.peek().dueNanos <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos);
      task.body.run();
    }
    nowNanos = endNanos;
  }

  @Override
  public <T> void offload(
      Pool pool, Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure) {
    Runnable both =
        () -> {
          try {
            onDone.accept(job.call());
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        };
    post(() -> timed(pool + " jobs", both));
  }

  @Override
  public Timer after(Duration delay, Runnable body) {
    Task task = new Task(nowNanos + delay.toNanos(), order++, body);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void post(Runnable task) {
    after(Duration.ZERO, task);
  }

  @Override
  public void atTurnEnd(Runnable task) {
    post(task);
  }

  @Override
  public long nowNanos() {
    return nowNanos;
  }

  /** Release 0.4.0 has no such method, so this is not marked as overriding it. */
  public long busyNanos() {
    return 0;
  }

  @Override
  public long wallMillis() {
    return nowNanos / 1_000_000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void onRelease() {}

  @Override
  public void onDurable() {}

  private static final Method READ =
      Arrays.stream(LogStore.class.getMethods())
          .filter(method -> method.getName().equals("read"))
          .findFirst()
          .orElseThrow();

  private static final TopicState.Effects NO_INDEX =
      new TopicState.Effects() {
        @Override
        public void onStored(int place, AppendRecords record) {}

        @Override
        public void onFlushed(int place, long sequence) {}
      };

  /**
   * A disk whose files are read with system calls ({@code pread}), from a mapping that is kept
   * ({@code mmap}), or from a copy of the whole file that all regions share ({@code whole}).
   */
  private static final class Reading implements Disk {
    private final Path directory;
    private final Disk disk;
    private final Map<String, MemorySegment> kept = new HashMap<>();
    private Arena arena = Arena.ofConfined();
    private String way = "pread";

    Reading(Path directory) throws IOException {
      this.directory = directory;
      disk = new LocalDisk(directory);
    }

    void use(String next) {
      way = next;
      kept.clear();
      arena.close();
      arena = Arena.ofConfined();
    }

    @Override
    public DiskFile open(String name) throws IOException {
      if (way.equals("pread")) {
        return disk.open(name);
      }
      if (!kept.containsKey(name)) {
        try (FileChannel file = FileChannel.open(directory.resolve(name))) {
          MemorySegment mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
          kept.put(
              name,
              way.equals("mmap")
                  ? mapped
                  : MemorySegment.ofArray(mapped.toArray(ValueLayout.JAVA_BYTE)));
        }
      }
      return new InMemory(kept.get(name));
    }

    @Override
    public List<String> list() throws IOException {
      return disk.list();
    }

    @Override
    public void rename(String from, String to) throws IOException {
      disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
      disk.delete(name);
    }

    @Override
    public void syncDirectory() throws IOException {
      disk.syncDirectory();
    }

    @Override
    public long freeBytes() throws IOException {
      return disk.freeBytes();
    }
  }

  private record InMemory(MemorySegment bytes) implements DiskFile {
    @Override
    public long size() {
      return bytes.byteSize();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, position, into, offset, length);
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void truncate(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
