package io.skerry.gateway.limits;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.control.RouteTable;
import io.skerry.gateway.GatewayNode;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Schema;
import io.skerry.rows.SpelledNames;
import io.skerry.write.SeriesHashes;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks leaders which of a write's series are new, before any of it is sent. */
final class SeriesChecks {

  /** A check's own memory, and an allowance for each row's hashes. */
  private static final int OVERHEAD_BYTES = 1024;

  private static final int BYTES_PER_ROW = 32;

  /** What one node is asked. */
  private static final class Question {
    final SeriesHashes.Writer hashes;
    int rows;
    long fields;

    Question(int schemas) {
      hashes = new SeriesHashes.Writer(schemas);
    }
  }

  /** One write's count. */
  final class Check {
    private final long id = nextId++;
    private final RoutedRows rows;
    private final String host;
    private final Consumer<Check> onDone;
    private final Map<Address, Question> unanswered = new LinkedHashMap<>();
    private final Map<Address, PendingSeries.Share> withNewSeries = new LinkedHashMap<>();
    private final Loop.Timer deadline = loop.after(SeriesMessage.DEADLINE, this::finish);
    private final long bytes;
    private SeriesMessage.@Nullable Counted example;
    private long newSeries;
    private long pendingSeries;
    private int unchecked;
    private boolean unsure;

    private Check(RoutedRows rows, String host, Consumer<Check> onDone) {
      this.rows = rows;
      this.host = host;
      this.onDone = onDone;
      bytes = OVERHEAD_BYTES + rows.heapBytes() + (long) BYTES_PER_ROW * rows.count();
    }

    RoutedRows rows() {
      return rows;
    }

    /** Whether leaders judged every row. */
    boolean isWhole() {
      return unchecked == 0;
    }

    /** Whether every series that leaders called new was so when they were asked. */
    boolean isSure() {
      return !unsure;
    }

    /** At most so many series wait for a leader, or for one to read its files. */
    long pendingSeries() {
      return pendingSeries;
    }

    /** Null if no series is new. */
    @Nullable Growth growth() {
      if (example == null) {
        return null;
      }
      int row = example.exampleRow();
      String metric = rows.schema(row).name(example.exampleField());
      return Growth.of(newSeries, metric, Growth.keyOf(rows, row), host);
    }

    /** The write without its new series. */
    KnownRows knownRows() {
      KnownRows known = new KnownRows(rows);
      for (PendingSeries.Share share : withNewSeries.values()) {
        known.markNew(new SeriesHashes.Reader(share.rows()), share.newFields());
      }
      return known;
    }

    Map<Address, PendingSeries.Share> shares() {
      return withNewSeries;
    }

    private void ask(Account account) {
      RouteTable routes = gateway.routes();
      long[][] names =
          Arrays.stream(rows.schemas()).map(SeriesHashes::ofNames).toArray(long[][]::new);
      int[] spellings = Arrays.stream(rows.schemas()).mapToInt(SeriesChecks::spellingOf).toArray();
      long nowNanos = loop.nowNanos();
      long oldestNanos = Long.MAX_VALUE;
      for (int row = 0; row < rows.count(); row++) {
        oldestNanos = Math.min(oldestNanos, rows.nanos(row));
        int region = routes.tree().regionOf(rows.partition(row));
        Address leader = routes.leader(region);
        int schema = rows.schemaIndexes()[row];
        if (leader == null) {
          unchecked++;
          pendingSeries += names[schema].length;
          continue;
        }
        Question question = unanswered.get(leader);
        if (question == null) {
          question = new Question(names.length);
          unanswered.put(leader, question);
        }
        Slice key = account.replicas.countedAs(rows.key(row), nowNanos);
        long keyHash = Partitioner.hash(key.array(), key.offset(), key.length());
        question.hashes.add(
            row, region, routes.epoch(region), keyHash, schema, names[schema], spellings[schema]);
        question.rows++;
        question.fields += names[schema].length;
      }
      Optional<Long> oldest = Optional.of(Math.floorDiv(oldestNanos, 1_000_000));
      unanswered.forEach(
          (leader, asked) ->
              channel.send(
                  leader, new SeriesMessage.Count(id, asked.hashes.rows(), oldest, account.token)));
    }

    private void onCounted(Address from, SeriesMessage.Counted counted) {
      Question question = unanswered.remove(from);
      if (question == null) {
        return;
      }
      unchecked += counted.uncheckedRows();
      pendingSeries += counted.pendingSeries();
      if (counted.newSeries() > 0) {
        BitSet newFields = BitSet.valueOf(counted.newFields());
        withNewSeries.put(
            from, new PendingSeries.Share(question.hashes.rows(), newFields, counted.newSeries()));
        unsure |= counted.unsure();
        newSeries += counted.newSeries();
        example = example == null || example.newSeries() < counted.newSeries() ? counted : example;
      }
      finishIfAnswered();
    }

    private void finishIfAnswered() {
      if (unanswered.isEmpty()) {
        finish();
      }
    }

    private void finish() {
      deadline.cancel();
      open.remove(id);
      waitingBytes -= bytes;
      for (Question question : unanswered.values()) {
        unchecked += question.rows;
        pendingSeries += question.fields;
      }
      uncheckedRows.add(unchecked);
      onDone.accept(this);
    }
  }

  private final Loop loop;

  private final GatewayNode gateway;
  private final Network.Channel<SeriesMessage> channel;
  private final Metrics.Counter uncheckedRows;
  private final Map<Long, Check> open = new HashMap<>();
  private long nextId;
  private long waitingBytes;

  SeriesChecks(NodeContext context, GatewayNode gateway, Network.Channel<SeriesMessage> channel) {
    loop = context.loop();

    this.gateway = gateway;
    this.channel = channel;
    // So that an answer to this gateway's last process matches nothing.
    nextId = loop.random().nextLong();
    uncheckedRows =
        context
            .metrics()
            .counter(
                "skerry_gateway_unchecked_rows_total",
                "Rows under a limit on new series that no leader could judge");
  }

  private static int spellingOf(Schema schema) {
    SpelledNames names = SpelledNames.of(schema);
    return names == null ? Spelling.NO_LINE : names.spelling();
  }

  long waitingBytes() {
    return waitingBytes;
  }

  /** Runs a task after a delay, for which an ended check's write counts as waiting. */
  void hold(Check check, Duration delay, Runnable then) {
    waitingBytes += check.bytes;
    loop.after(
        delay,
        () -> {
          waitingBytes -= check.bytes;
          then.run();
        });
  }

  void count(RoutedRows rows, Account account, String host, Consumer<Check> onDone) {
    Check check = new Check(rows, host, onDone);
    open.put(check.id, check);
    waitingBytes += check.bytes;
    check.ask(account);
    check.finishIfAnswered();
  }

  void onCounted(Address from, SeriesMessage.Counted counted) {
    Check check = open.get(counted.id());
    if (check != null) {
      check.onCounted(from, counted);
    }
  }
}
