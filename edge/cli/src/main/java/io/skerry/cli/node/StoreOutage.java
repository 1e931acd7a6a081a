package io.skerry.cli.node;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.DeferredStart;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LastStart;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.Levels;
import io.skerry.cli.options.S3Options;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.net.Greeting;
import io.skerry.runtime.store.S3Store;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A start that finds the object store away, and its own cluster running. */
record StoreOutage(LastStart last, DeferredStart start) {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOutage.class);

  /** A store that is merely slower than this completes the start a moment later. */
  private static final int PATIENCE_SECONDS = 3;

  /**
   * Blocks. Empty if the start is to go through the store, and fail or wait if that does.
   *
   * @param bound where this process listens for its peers
   */
  static Optional<StoreOutage> find(
      NodeFolder folder, NodeInfo self, String location, S3Options s3, InetSocketAddress bound)
      throws IOException, InterruptedException {
    LastStart last = folder.lastStart(self, S3Options.absolute(location)).orElse(null);
    if (last == null) {
      return Optional.empty();
    }
    // A directory cannot be opened until it is mounted, and has no late puts.
    Optional<ObjectStore> bucket =
        S3Options.isBucket(location) ? Optional.of(s3.open(location)) : Optional.empty();
    var steps = new Steps(folder, location, s3, bucket);
    String fault = faultOf(() -> probe(steps, last));
    if (fault.isEmpty() || !hasRunningCluster(last, bound)) {
      return Optional.empty();
    }
    LOG.warn("starting without the object store: {}", fault);
    long token = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    LatePuts latePuts = bucket.map(ObjectStore::latePuts).orElse(LatePuts.NONE);
    return Optional.of(new StoreOutage(last, new DeferredStart(last, token, latePuts, steps)));
  }

  /** A full store still answers reads, and could not record the start. */
  private static LastStart probe(Steps steps, LastStart last) throws IOException {
    // A bucket that answers, and holds no cluster or another, is a mistake in the options.
    ObjectStore store = steps.bucket.isPresent() ? steps.bucket.get() : steps.openStore();
    if (ClusterSpec.load(store).equals(Optional.of(last.cluster()))) {
      store.put(ObjectStore.PROBES + last.incarnation().node().id(), Slice.of(new byte[1]));
    }
    return last;
  }

  /** Empty if the store works, or if it says that the options are wrong. */
  private static String faultOf(Callable<LastStart> probe) throws InterruptedException {
    var task = new FutureTask<>(probe);
    Thread.ofPlatform().daemon().name("store-probe").start(task);
    try {
      var _ = task.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
      return "";
    } catch (TimeoutException _) {
      return "it has not answered in " + PATIENCE_SECONDS + " s";
    } catch (ExecutionException failure) {
      return failure.getCause() instanceof IOException cause && !S3Store.isRefusal(cause)
          ? cause.toString()
          : "";
    }
  }

  private static boolean hasRunningCluster(LastStart last, InetSocketAddress bound)
      throws IOException {
    try (var loop = new NettyLoop(0, NodeProcess::crash)) {
      Registration.refuseIfRunning(last.incarnation(), bound, loop);
      for (Incarnation controller : last.controllers()) {
        if (Greeting.answers(controller, loop)) {
          return true;
        }
      }
      return false;
    }
  }

  private record Steps(
      NodeFolder folder, String location, S3Options s3, Optional<ObjectStore> bucket)
      implements DeferredStart.Steps {
    @Override
    public ObjectStore openStore() throws IOException {
      ObjectStore store = bucket.isPresent() ? bucket.get() : s3.open(location);
      if (ClusterSpec.load(store).isEmpty()) {
        throw new IOException(location + " holds no cluster");
      }
      return store;
    }

    @Override
    public void record(ObjectStore store, Incarnation start) throws IOException {
      try {
        int _ =
            new LevelStore(store).join(start.node().id(), start.number(), Levels.OF_THIS_RELEASE);
      } catch (LevelException misfit) {
        endProcess(String.valueOf(misfit.getMessage()));
      }
    }

    @Override
    public void note(Incarnation start) throws IOException {
      folder.recordStart(start);
    }

    @Override
    public void endProcess(String why) {
      System.err.println(
          "skerry: this node started without the object store, and ends, since " + why);
      Runtime.getRuntime().halt(1);
    }
  }
}
