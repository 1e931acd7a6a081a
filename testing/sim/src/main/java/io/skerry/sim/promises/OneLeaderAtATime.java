package io.skerry.sim.promises;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.BatchRuns;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import io.skerry.testkit.SimNetwork;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * P2, checked on the wire as the log answers: an epoch has one owner, nothing of an epoch is
 * committed or confirmed after the next has begun, and every answer agrees on each entry and
 * checkpoint.
 */
public final class OneLeaderAtATime implements SimNetwork.Filter {
  private static final class Region {
    final Map<Long, Owner> owners = new HashMap<>();
    final Map<Long, Checkpoint> checkpoints = new HashMap<>();
    final Map<Long, Integer> entryChecksums = new HashMap<>();

    /** By epoch, the lowest next sequence that the log has shown with it. */
    final TreeMap<Long, Long> firstSequences = new TreeMap<>();
  }

  private final Map<Long, LogMessage.Request> requests = new HashMap<>();
  private final Map<Long, Slice> batches = new HashMap<>();
  private final Map<Integer, Region> regions = new HashMap<>();
  private final Map<Long, long[]> epochsWhenAsked = new HashMap<>();

  @Override
  public boolean allow(String from, String to, Object message) {
    switch (message) {
      case LogMessage.Append(int topic, long id, Slice records) ->
          requests.computeIfAbsent(
              id, _ -> new LogMessage.Append(topic, id, Slice.of(records.toArray())));
      case LogMessage.Batch batch -> batches.put(batch.id(), Slice.of(batch.runs().toArray()));
      case LogMessage.Appends appends -> appends.forEach(append -> allow(from, to, append));
      case LogMessage.Confirm(int _, long id, int[] asked) ->
          epochsWhenAsked.putIfAbsent(
              id, Arrays.stream(asked).mapToLong(this::latestEpoch).toArray());
      case LogMessage.Confirmed confirmed -> onConfirmed(confirmed);
      case LogMessage.Committed committed -> {
        for (long id : committed.batches()) {
          for (var run = new BatchRuns(Objects.requireNonNull(batches.get(id))); run.next(); ) {
            onAppended(run.records(), List.of());
          }
        }
      }
      case LogMessage.Request request -> requests.put(request.id(), request);
      case LogMessage.Reply reply -> onReply(reply);
      default -> {}
    }
    return true;
  }

  private long latestEpoch(int id) {
    return region(id).firstSequences.isEmpty() ? 0 : region(id).firstSequences.lastKey();
  }

  private void onConfirmed(LogMessage.Confirmed confirmed) {
    long[] atLeast = Objects.requireNonNull(epochsWhenAsked.get(confirmed.id()));
    for (int i = 0; i < atLeast.length; i++) {
      if (confirmed.epochs()[i] < atLeast[i]) {
        throw new Violation(
            this,
            "epoch %d was confirmed after epoch %d began"
                .formatted(confirmed.epochs()[i], atLeast[i]));
      }
    }
  }

  private void onReply(LogMessage.Reply reply) {
    switch (requests.get(reply.id())) {
      case LogMessage.Append append when reply instanceof LogMessage.Appended appended ->
          onAppended(append.records(), appended.refusals());
      case LogMessage.Claim claim when reply instanceof LogMessage.State state ->
          onState(claim.region(), state.state());
      case LogMessage.Publish publish when reply instanceof LogMessage.State state ->
          onState(publish.region(), state.state());
      case LogMessage.Read read when reply instanceof LogMessage.Entries entries -> {
        onState(read.region(), entries.state());
        ByteReader in = new ByteReader(entries.entries());
        for (long sequence = read.fromSequence(); in.hasRemaining(); sequence++) {
          Slice entry = in.readSized();
          onEntry(
              read.region(), sequence, Bytes.crc32c(entry.array(), entry.offset(), entry.length()));
        }
      }
      case null, default -> {}
    }
  }

  private void onAppended(Slice appended, List<LogMessage.Refusal> refusals) {
    refusals.forEach(refusal -> onState(refusal.region(), refusal.state()));
    AppendRecords records = new AppendRecords();
    for (records.reset(appended); records.next(); ) {
      int id = records.region();
      if (refusals.stream().anyMatch(refusal -> refusal.region() == id)) {
        continue;
      }
      Map.Entry<Long, Long> later = region(id).firstSequences.higherEntry(records.epoch());
      if (later != null && later.getValue() <= records.sequence()) {
        throw new Violation(
            this,
            "region %d took entry %d from epoch %d after epoch %d began"
                .formatted(id, records.sequence(), records.epoch(), later.getKey()));
      }
      onEntry(
          id,
          records.sequence(),
          Bytes.crc32c(records.array(), records.entryOffset(), records.entryLength()));
    }
  }

  private void onEntry(int id, long sequence, int checksum) {
    agree(region(id).entryChecksums, sequence, checksum, id, "entry");
  }

  private void onState(int id, RegionState state) {
    Region region = region(id);
    region.firstSequences.merge(state.epoch(), state.nextSequence(), Math::min);
    agree(region.owners, state.epoch(), state.owner(), id, "epoch");
    agree(region.checkpoints, state.checkpoint().version(), state.checkpoint(), id, "checkpoint");
  }

  private <V> void agree(Map<Long, V> known, long key, V value, int id, String what) {
    V earlier = known.putIfAbsent(key, value);
    if (earlier != null && !earlier.equals(value)) {
      throw new Violation(
          this, "%s %d of region %d was %s and is now %s".formatted(what, key, id, earlier, value));
    }
  }

  private Region region(int id) {
    return regions.computeIfAbsent(id, _ -> new Region());
  }
}
