package io.skerry.base.cluster;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Loop;
import io.skerry.base.env.RetriedJob;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Levels;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the directory of a gateway or storage node keeps for a {@link DeferredStart}. It is only a
 * way to find the others, who decide whether the node is let in. Losing it costs a wait.
 *
 * @param store the value of {@code --store}
 * @param incarnation the latest that it has asked the store for, which holds it or the one before
 * @param generation the one that a gateway was given when it met these vouchers; else 0
 * @param newestLevel the newest that its release could read
 * @param hubs the controllers and log nodes
 * @param vouchers those of them that it had been connected to
 */
@Since(feature = Feature.START_WITHOUT_STORE)
public record LastStart(
    String store,
    ClusterSpec cluster,
    Incarnation incarnation,
    long generation,
    int level,
    int newestLevel,
    List<Incarnation> hubs,
    List<Incarnation> vouchers) {
  private static final Logger LOG = LoggerFactory.getLogger(LastStart.class);
  private static final String NAME = "last-start";
  private static final String DRAFT = "last-start.new";
  private static final Duration REVIEW = Duration.ofSeconds(1);
  private static final StoredFormat<LastStart> FORMAT =
      StoredFormat.of("skerry-last-start", 1, LastStart.class);

  /**
   * Blocks. Empty unless this very node left it: at the same address, with the same store and of a
   * release that reads the same levels. Any other start has to be checked against the store.
   */
  public static Optional<LastStart> load(Disk disk, NodeInfo self, String store) {
    try {
      if (!disk.list().contains(NAME)) {
        return Optional.empty();
      }
      try (DiskFile file = disk.open(NAME)) {
        byte[] bytes = new byte[Math.toIntExact(file.size())];
        file.read(0, bytes, 0, bytes.length);
        return Optional.of(FORMAT.decode(bytes))
            .filter(last -> last.incarnation.node().equals(self) && last.store.equals(store))
            .filter(last -> last.newestLevel == Levels.OF_THIS_RELEASE.newest());
      }
    } catch (IOException | MalformedException _) {
      return Optional.empty();
    }
  }

  /** Keeps the directory's up to date from now on, if the node's role has one. Call on the loop. */
  public static void keep(NodeContext context, String store) {
    if (context.self().role() == Role.GATEWAY || context.self().role() == Role.STORAGE) {
      context.loop().every(REVIEW, new Keeper(context, store)::review);
    }
  }

  /**
   * Blocks. Comes before a start takes its number, so that the next can do without the store if
   * this one is cut short. A directory that has missed a start stays as old as it is.
   */
  public static void noteAttempt(Disk disk, Incarnation start, String store) {
    LastStart last = load(disk, start.node(), store).orElse(null);
    long ahead = last == null ? -1 : start.number() - last.incarnation.number();
    if (last == null || ahead < 0 || ahead > 1) {
      return;
    }
    try {
      var _ = last.with(start).save(disk);
    } catch (IOException failure) {
      LOG.warn("cannot note this start in {}: {}", NAME, failure.toString());
    }
  }

  private LastStart with(Incarnation start) {
    return new LastStart(store, cluster, start, generation, level, newestLevel, hubs, vouchers);
  }

  public List<Incarnation> controllers() {
    return hubs.stream().filter(hub -> hub.node().role() == Role.CONTROLLER).toList();
  }

  private LastStart save(Disk disk) throws IOException {
    Slice bytes = FORMAT.encode(this);
    try (DiskFile file = disk.open(DRAFT)) {
      file.truncate(0);
      file.write(0, bytes.array(), bytes.offset(), bytes.length());
      file.sync();
    }
    disk.rename(DRAFT, NAME);
    disk.syncDirectory();
    return this;
  }

  private static final class Keeper {
    private final NodeContext context;
    private final String store;
    private final RetriedJob saving;
    private @Nullable LastStart saved;

    Keeper(NodeContext context, String store) {
      this.context = context;
      this.store = store;
      saving = new RetriedJob(context.loop(), Loop.Pool.IO);
    }

    void review() {
      IdentityCheck peers = context.peers();
      if (saving.isBusy() || peers.isUnstored()) {
        return;
      }
      var now =
          new LastStart(
              store,
              context.cluster(),
              peers.self(),
              peers.generation(),
              context.formats().level(),
              Levels.OF_THIS_RELEASE.newest(),
              peers.hubs(),
              peers.vouchers());
      if (!now.equals(saved)) {
        saving.attempt(
            () -> now.save(context.disk()), done -> saved = done, (_, _) -> {}, () -> {});
      }
    }
  }
}
