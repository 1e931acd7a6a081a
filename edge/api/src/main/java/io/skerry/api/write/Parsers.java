package io.skerry.api.write;

import io.skerry.api.write.ParseQueue.Entry;
import io.skerry.base.bytes.Slice;
import io.skerry.control.SettingsLease;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Partitioner;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Chooses the thread that parses a request. An HTTP thread parses what is quick, since a hand-over
 * would cost more. The rest queues for a pool, so that small requests never wait behind it. Under
 * overload the pool waits for the loop, and requests are refused from its queue, before any work is
 * spent on them. Back-fill then always queues, behind live writes. The cluster's settings decide
 * what a request stores, so the pool also waits for the lease on those.
 */
final class Parsers {
  /** One request. It is parsed to the end or refused, exactly once, on any thread. */
  interface Job {
    /** May be broken off, by an exception from the parser, and called again. */
    void parse(WriteParser parser, Slice body);

    void refuse(String cause);

    /** Refuses so that the sender does not come back at once. */
    default void refuseSlowly(String cause) {
      refuse(cause);
    }

    /** Judges by a quick look at the body. */
    boolean isBackFill(Slice body);

    /** Requests of one kind take about as long for each byte. There are only a few kinds. */
    String kind();
  }

  /** The gateway admits no older request, so parsing it further would only hold up the others. */
  private static final long LATE_NANOS = 2 * ParseQueue.MAX_WAIT_NANOS;

  /** Parsing this much takes a few milliseconds, once the parser has been compiled. */
  private static final int QUICK_BYTES = 1 << 20;

  /** Unless a request is small, an HTTP thread does not begin it if it may take longer. */
  private static final long QUICK_NANOS = 10_000_000;

  /** A body can hide how much work it is, so an HTTP thread hands it on after this long. */
  private static final long IN_PLACE_NANOS = 10 * QUICK_NANOS;

  /** The gateway keeps room for requests of about this size, so they do not wait for the loop. */
  private static final int SMALL_BYTES = 64 << 10;

  /** A hand-over costs about as much as parsing this. */
  private static final int TINY_BYTES = 16 << 10;

  private static final long WINDOW_NANOS = 50_000_000;
  private static final long PARSING_NANOS_PER_WINDOW = 35_000_000;
  private static final long LATELY_NANOS = 2_000_000_000;
  private static final long SPOT_CHECK_NANOS = 10_000_000;
  private static final int IDLE_THREAD_SECONDS = 5;

  /** About what a thread's parser keeps between requests, in caches of names and in buffers. */
  private static final int PARSER_BYTES = 16 << 20;

  /** Breaks off a request that proves to be large, on a thread that does not take those. */
  private static final class LargeException extends RuntimeException {
    LargeException() {
      super(null, null, false, false);
    }
  }

  /** Breaks off a request that proves to be slow, on an HTTP thread. */
  private static final class SlowException extends RuntimeException {
    SlowException() {
      super(null, null, false, false);
    }
  }

  /** Breaks off a request that is too old to be admitted. */
  private static final class LateException extends RuntimeException {
    LateException() {
      super(null, null, false, false);
    }
  }

  /** A thread's parser, and how much of the current window it has spent on parsing. */
  private static final class Worker {
    final WriteParser parser;
    long windowStartNanos = System.nanoTime();
    long spentNanos;
    long outOfTimeNanos = windowStartNanos - 2 * LATELY_NANOS;

    Worker(WriteParser parser) {
      this.parser = parser;
    }

    boolean hasTime(long nowNanos) {
      if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
        windowStartNanos = nowNanos;
        spentNanos = 0;
      }
      boolean hasTime = spentNanos < PARSING_NANOS_PER_WINDOW;
      outOfTimeNanos = hasTime ? outOfTimeNanos : nowNanos;
      return hasTime;
    }
  }

  /** Threads, and the bodies that wait for them. */
  private final class Pool {
    private final Executor threads;
    private final ParseQueue queue = new ParseQueue(queueBytes, handover);

    @SuppressWarnings("ThreadLocalUsage") // A parser belongs to one cluster's partitioner.
    private final ThreadLocal<Worker> workers;

    Pool(String name, int size, Runnable onLarge) {
      workers = ThreadLocal.withInitial(() -> new Worker(new WriteParser(partitioner, onLarge)));
      var executor =
          new ThreadPoolExecutor(
              size,
              size,
              IDLE_THREAD_SECONDS,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              Thread.ofPlatform().daemon().name(name + "-", 1).factory());
      executor.allowCoreThreadTimeOut(true);
      threads = executor;
    }

    void add(Entry entry) {
      if (queue.offer(entry)) {
        threads.execute(this::parseNext);
      } else if (entry.backFill()) {
        entry.job().refuseSlowly(LIVE_FIRST);
      } else {
        refusedLiveNanos = System.nanoTime();
        entry.job().refuse(OVERLOADED);
      }
    }

    private void parseNext() {
      try {
        Entry entry = queue.take();
        if (awaitLease.test(entry.arrivedNanos() + ParseQueue.MAX_WAIT_NANOS)) {
          parse(workers.get(), entry, Long.MAX_VALUE);
        } else {
          entry.job().refuse(SettingsLease.NOT_HELD);
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  static final String OVERLOADED = "the gateway is overloaded";
  private static final String LIVE_FIRST = OVERLOADED + " and puts live writes before back-fill";

  private final Partitioner partitioner;
  private final long queueBytes;
  private final Handover handover;
  private final LongPredicate awaitLease;
  private final Pool ordinary;
  private volatile long lookedNanos = System.nanoTime() - SPOT_CHECK_NANOS;
  private volatile long refusedLiveNanos = System.nanoTime() - LATELY_NANOS;
  private volatile long sawBackFillNanos = System.nanoTime() - LATELY_NANOS;

  /** By kind. A parser is up to a hundred times slower until it has been compiled. */
  private final Map<String, Double> nanosPerByte = new ConcurrentHashMap<>();

  /** A large request may need 250 MB for a fraction of a second, so they go one at a time. */
  private final Pool large;

  /**
   * Each of the two pools queues up to {@code queueBytes} of bodies.
   *
   * @param awaitLease as {@code LeaseWait.until}
   */
  Parsers(Partitioner partitioner, long queueBytes, Handover handover, LongPredicate awaitLease) {
    this.awaitLease = awaitLease;
    this.handover = handover;
    this.partitioner = partitioner;
    this.queueBytes = queueBytes;
    ordinary =
        new Pool(
            "parse",
            threadsFor(queueBytes, Runtime.getRuntime().availableProcessors()),
            () -> {
              throw new LargeException();
            });
    large = new Pool("parse-large", 1, () -> {});
  }

  /** The pool's parsers together keep about as much as its queue holds. */
  private static int threadsFor(long queueBytes, int cores) {
    return Math.clamp(queueBytes / PARSER_BYTES, Math.min(2, cores), cores);
  }

  boolean refusesLiveWrites() {
    return System.nanoTime() - refusedLiveNanos < LATELY_NANOS;
  }

  /** The bodies that wait for a parser. */
  long queuedBytes() {
    return ordinary.queue.bytes() + large.queue.bytes();
  }

  /**
   * Parses a request now or later. The body is not used after this returns.
   *
   * @param expectedBytes its size once decompressed, as far as it says
   */
  void submit(Job job, Slice body, long expectedBytes, long arrivedNanos) {
    long startNanos = System.nanoTime();
    Worker self = ordinary.workers.get();
    int quickBytes = handover.isLong() ? SMALL_BYTES : QUICK_BYTES;
    boolean quick =
        self.hasTime(startNanos)
            && expectedBytes <= quickBytes
            && (expectedBytes <= SMALL_BYTES || hasProvedQuick(job, expectedBytes));
    boolean tiny = expectedBytes <= TINY_BYTES;
    boolean inPlace = (quick || tiny) && !handover.isFull() && awaitLease.test(startNanos);
    // While nothing waits, it does not matter how old the points are.
    boolean calm =
        ordinary.queue.isEmpty()
            && handover.takesBackFill()
            && startNanos - self.outOfTimeNanos >= LATELY_NANOS;
    boolean backFill = !(inPlace && (calm || tiny)) && isBackFill(job, body, startNanos);
    var entry = new Entry(job, body, expectedBytes, arrivedNanos, backFill);
    if (inPlace && !backFill) {
      parse(self, entry, IN_PLACE_NANOS);
      self.spentNanos += System.nanoTime() - startNanos;
    } else {
      (expectedBytes > Limits.LARGE_BYTES ? large : ordinary).add(entry);
    }
  }

  /** A look costs up to a tenth of a parse, so a gateway that meets no back-fill takes few. */
  private boolean isBackFill(Job job, Slice body, long nowNanos) {
    if (nowNanos - sawBackFillNanos >= LATELY_NANOS && nowNanos - lookedNanos < SPOT_CHECK_NANOS) {
      return false;
    }
    lookedNanos = nowNanos;
    boolean backFill = job.isBackFill(body);
    if (backFill) {
      sawBackFillNanos = nowNanos;
    }
    return backFill;
  }

  private boolean hasProvedQuick(Job job, long expectedBytes) {
    Double pace = nanosPerByte.get(job.kind());
    return pace != null && expectedBytes * pace <= QUICK_NANOS;
  }

  private void parse(Worker worker, Entry entry, long nanosMax) {
    Job job = entry.job();
    long startNanos = System.nanoTime();
    if (entry.nanosLeft() <= 0) {
      if (!entry.backFill()) {
        refusedLiveNanos = startNanos;
      }
      job.refuse(
          (entry.backFill() ? LIVE_FIRST : OVERLOADED)
              + ", or left the request unread for too long");
      return;
    }
    worker.parser.setWatch(
        () -> {
          long nowNanos = System.nanoTime();
          if (nowNanos - entry.arrivedNanos() >= LATE_NANOS) {
            throw new LateException();
          } else if (nowNanos - startNanos >= nanosMax) {
            throw new SlowException();
          }
        });
    try {
      job.parse(worker.parser, entry.body());
      if (entry.expectedBytes() > SMALL_BYTES) {
        double sample = (double) (System.nanoTime() - startNanos) / entry.expectedBytes();
        // One slow parse may only have waited for a core, so it can at most double the estimate.
        nanosPerByte.merge(job.kind(), sample, (before, now) -> Math.min(now, 2 * before));
      }
    } catch (LargeException _) {
      large.add(entry);
    } catch (SlowException _) {
      ordinary.add(entry);
    } catch (LateException _) {
      job.refuse(OVERLOADED + ", and could not parse the request in time");
    }
  }

  /** Whether a parser threw this to break a request off. It must be passed on. */
  static boolean breaksOff(RuntimeException thrown) {
    return thrown instanceof LargeException
        || thrown instanceof SlowException
        || thrown instanceof LateException;
  }
}
