package io.skerry.query.fanout;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.query.protocol.CandidateRegions;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.Sought;
import java.util.List;

/**
 * A read, prepared on any thread.
 *
 * @param regions those that can hold what the task selects, or could before they were split
 * @param partitions those that the task can select; none if it can select any
 * @param streaming whether chunks are passed on as they come. Then only a few nodes are asked at a
 *     time, and losing one in the middle of a region fails the read or starts it over.
 * @param splitsSeries whether the chunks are a {@link io.skerry.query.protocol.SeriesStream}
 * @param concurrentMax how many reads of the client's token may run at once; 0 for any number
 * @param cached whether nodes are to use their result caches
 */
public record ReadRequest(
    Slice task,
    List<Sought> sought,
    int[] regions,
    int[] partitions,
    boolean streaming,
    boolean splitsSeries,
    boolean fromFollowers,
    ReadClient client,
    int concurrentMax,
    boolean cached) {

  /** The gateway's own reads are few, and something waits for each. */
  public static final ReadClient GATEWAY = new ReadClient(ReadClient.Rank.RULE, "", 0);

  public static ReadRequest of(ReadTask task, ClusterSpec cluster, boolean fromFollowers) {
    byte[] coded = ReadTask.CODEC.encode(task);
    ReadTask.checkSize(coded.length);
    CandidateRegions where = CandidateRegions.of(task.filters(), cluster);
    boolean splitsSeries = task instanceof ReadTask.StreamPoints;
    boolean streaming =
        splitsSeries || task instanceof ReadTask.ListSeries || task instanceof ReadTask.CountSeries;
    return new ReadRequest(
        Slice.of(coded),
        Sought.by(task),
        where.regions(),
        where.partitions(),
        streaming,
        splitsSeries,
        fromFollowers,
        GATEWAY,
        0,
        task.isWorthCaching());
  }

  public ReadRequest streamed() {
    return new ReadRequest(
        task,
        sought,
        regions,
        partitions,
        true,
        splitsSeries,
        fromFollowers,
        client,
        concurrentMax,
        false);
  }

  /** The same read, for a client. */
  public ReadRequest by(ReadClient who, int readsMax) {
    return new ReadRequest(
        task,
        sought,
        regions,
        partitions,
        streaming,
        splitsSeries,
        fromFollowers,
        partitions.length > 0 && regions.length <= Read.FEW_REGIONS ? who.forFewRegions() : who,
        readsMax,
        cached);
  }

  public ReadRequest withoutCache() {
    return new ReadRequest(
        task,
        sought,
        regions,
        partitions,
        streaming,
        splitsSeries,
        fromFollowers,
        client,
        concurrentMax,
        false);
  }
}
