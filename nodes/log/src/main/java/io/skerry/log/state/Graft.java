package io.skerry.log.state;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A state that goes on with entries from behind a stretch of the log that is lost. A record names
 * its own epoch and sequence, so each region gets those that its latest owner could have built on,
 * and has a gap where some are lost.
 *
 * <p>A checkpoint in those entries may have been fenced by a lost claim, and its manifest deleted.
 * So a region takes only the baseline's manifest, and only if the entries can follow it for
 * certain. Any other case is left to the {@link HighWaterMark}.
 */
public final class Graft {
  /** Consecutive entries of a region, each as a varint length and its bytes. */
  public record Run(int region, long from, ByteWriter entries) {}

  private static final class Region {
    final RegionState before;
    final NavigableMap<Long, Slice> entries = new TreeMap<>();
    long epoch;
    Owner owner;
    @Nullable ManifestKey manifest;
    Checkpoint lastPublished;
    boolean followsManifest;

    Region(RegionState before) {
      this.before = before;
      epoch = before.epoch();
      owner = before.owner();
      lastPublished = before.checkpoint();
    }

    /** If the claim of this epoch is lost, the earlier owner's records may have been fenced. */
    void reach(long later) {
      if (later > epoch) {
        compareWithManifest();
        entries.clear();
        epoch = later;
        owner = Owner.NONE;
      }
    }

    /**
     * Runs as an epoch ends. The manifest's checkpoint may be lost, or never have been sent. It is
     * enough that the owner wrote it, with no entry and no delete beyond this log's.
     */
    void compareWithManifest() {
      if (!followsManifest
          && manifest != null
          && manifest.epoch() == epoch
          && manifest.sequence() < next()) {
        Origin origin = manifest.checkpoint().origin().orElseThrow();
        followsManifest = origin.claim() == owner.claimOf(epoch) && hasDeletesOf(origin);
      }
    }

    /** Every delete counts, since a purged one no longer shows as {@link Origin#finishedDelete}. */
    boolean hasDeletesOf(Origin origin) {
      return origin.deletedThrough() <= HighWaterMark.deletedThrough(lastPublished);
    }

    long next() {
      return entries.isEmpty() ? before.nextSequence() : entries.lastKey() + 1;
    }

    RegionState after() {
      return manifest != null && followsManifest && manifest.epoch() <= epoch
          ? new RegionState(
              epoch, owner, Math.max(next(), manifest.sequence() + 1), manifest.checkpoint())
          : new RegionState(epoch, owner, next(), before.checkpoint());
    }
  }

  private final Snapshot base;
  private final Map<Integer, Region> regions = new LinkedHashMap<>();

  /**
   * @param ids of the regions, in the order of the snapshot
   * @param manifests the {@link HighWaterMark#successors} of the snapshot
   */
  public Graft(Snapshot base, List<Integer> ids, List<Entry> entries, List<ManifestKey> manifests) {
    this.base = base;
    for (int place = 0; place < ids.size(); place++) {
      regions.put(ids.get(place), new Region(base.regions().get(place)));
    }
    for (ManifestKey manifest : manifests) {
      Objects.requireNonNull(regions.get(manifest.region())).manifest = manifest;
    }
    for (Entry entry : entries) {
      if (entry.command() instanceof Command.Records(Slice records)) {
        append(records);
      } else if (entry.command() instanceof Command.Claim claim) {
        claim(claim);
      } else if (entry.command() instanceof Command.Publish publish) {
        publish(publish);
      }
    }
  }

  private void append(Slice records) {
    AppendRecords record = new AppendRecords();
    for (record.reset(records); record.next(); ) {
      Region region = regions.get(record.region());
      if (region != null && record.epoch() >= region.epoch && !isBlanked(record.entry())) {
        region.reach(record.epoch());
        if (record.sequence() >= region.before.nextSequence()) {
          region.entries.put(record.sequence(), record.entry());
        }
      }
    }
  }

  /** See {@link TopicState#withoutOutdated}. */
  private static boolean isBlanked(Slice entry) {
    return IntStream.range(entry.offset(), entry.end()).allMatch(at -> entry.array()[at] == 0);
  }

  private void claim(Command.Claim claim) {
    Region region = regions.get(claim.region());
    if (region != null && claim.expectedEpoch() >= region.epoch) {
      region.reach(claim.expectedEpoch());
      region.compareWithManifest();
      region.epoch++;
      region.owner = claim.owner();
    }
  }

  private void publish(Command.Publish publish) {
    Region region = regions.get(publish.region());
    if (region != null && region.manifest != null) {
      Checkpoint sent = publish.checkpoint();
      Checkpoint stored = region.manifest.checkpoint();
      Origin origin = stored.origin().orElseThrow();
      if (publish.epoch() >= region.epoch && publish.epoch() <= region.manifest.epoch()) {
        region.lastPublished = sent;
      }
      // If it was fenced, the next owner may have applied its delete to later entries too.
      region.followsManifest |=
          sent.key().equals(stored.key())
              && sent.origin().filter(it -> it.claim() == origin.claim()).isPresent()
              && region.hasDeletesOf(origin);
    }
  }

  public List<Run> runs() {
    List<Run> runs = new ArrayList<>();
    regions.forEach(
        (id, region) ->
            region.entries.forEach(
                (sequence, entry) -> {
                  if (!region.entries.containsKey(sequence - 1)) {
                    runs.add(new Run(id, sequence, new ByteWriter()));
                  }
                  runs.getLast().entries.writeSized(entry);
                }));
    return runs;
  }

  /** The state, as the one entry of a term that no leader has. */
  public Snapshot snapshot(long term) {
    return new Snapshot(
        new Position(term, base.position().index() + 1),
        base.lineage().termEnds(),
        base.membership(),
        regions.values().stream().map(Region::after).toList());
  }
}
