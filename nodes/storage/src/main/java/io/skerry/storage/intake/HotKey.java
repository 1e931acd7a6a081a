package io.skerry.storage.intake;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Matcher;
import io.skerry.storage.services.Lineage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the partition key that most of a region's writes have, from one row in each 32 KiB. */
public final class HotKey {

  private static final int SAMPLES = 64;
  private static final int HOT_SAMPLES = SAMPLES * 3 / 4;

  private final Lineage lineage;

  private final Partitioner spreading;
  private final int[] latest = new int[SAMPLES];
  private long samples;

  /** A bit for each of the latest samples. */
  private long lackingLabels;

  // Boyer and Moore's majority vote, with a cap so that it follows a change of traffic.
  private Slice candidate = Slice.EMPTY;
  private int candidatePartition;
  private int votes;

  public HotKey(Lineage lineage) {

    this.lineage = lineage;
    spreading = new Partitioner(1, lineage.partitioner().partitionBy());
  }

  public void sample(Slice key) {
    if (!Keys.isRunOfLabels(key)) {
      return;
    }
    // A split divides rows without partition labels, even while they all have one partition.
    int partition = spreading.partitionOf(key);
    latest[(int) (samples++ % SAMPLES)] = partition;
    lackingLabels = lackingLabels << 1 | (spreading.lacksPartitionLabels(key) ? 1 : 0);
    if (votes == 0) {
      candidate = Slice.of(key.toArray());
      candidatePartition = partition;
    }
    votes = Math.min(SAMPLES, votes + (partition == candidatePartition ? 1 : -1));
  }

  /** By how many the latest samples without any partition label outnumber the others. */
  public int unlabelledLead() {
    return 2 * Long.bitCount(lackingLabels) - (int) Math.min(samples, SAMPLES);
  }

  /** The key's partition labels, as a selector; empty if no key has most of the writes. */
  public String name() {
    if (samples < SAMPLES
        || Arrays.stream(latest).filter(each -> each == candidatePartition).count() < HOT_SAMPLES) {
      return "";
    }
    Map<String, String> labels = Keys.decode(ReplicaMarks.seriesOf(candidate));
    List<String> partitionBy = lineage.layout().cluster().partitionBy();
    return (partitionBy.stream().noneMatch(labels::containsKey) && candidatePartition != 0
            ? labels.keySet()
            : partitionBy)
        .stream()
            .map(
                name ->
                    new Matcher(Matcher.Type.EQUAL, name, labels.getOrDefault(name, "")).toString())
            .collect(Collectors.joining(",", "{", "}"));
  }
}
