package io.skerry.query.protocol;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Protocol;
import io.skerry.promql.model.QueryException;
import java.util.List;
import java.util.Optional;

/**
 * A <em>scan</em> is one request to one node for some regions. Its answer is a numbered run of
 * pages.
 *
 * <p>A repeated {@link Open} can make a node run a scan twice, on different snapshots. So each run
 * has a random token, and the gateway takes pages of the first run it hears from and of no other.
 */
public sealed interface ReadMessage {
  Protocol<ReadMessage> PROTOCOL = Protocol.of(5, ReadMessage.class);

  /** How many pages a node may send ahead of the gateway's last {@link Pull}. */
  int WINDOW_PAGES = 4;

  /** Chosen at random by the gateway. */
  long scan();

  /**
   * Starts a scan, and is repeated until a page arrives. The task is a coded {@link ReadTask}. A
   * repeat leaves it empty, so it fails if the node does not have the scan, and never runs a
   * finished one again.
   *
   * @param cached whether the node is to use its result cache
   * @param streamed whether the gateway uses chunks as they come, and relies on their {@link
   *     Progress}. That of 0.6.0 does not say, and never does so for PromQL
   * @param settingsVersion that of the gateway's settings, which it has confirmed for this read
   */
  @Tag(1)
  record Open(
      long scan,
      int[] regions,
      boolean followerWillDo,
      Slice task,
      Optional<ReadClient> client,
      Optional<ReadIndex> index,
      boolean cached,
      List<Sought> sought,
      boolean streamed,
      List<SummaryUpdate.Position> copiesBehind,
      long settingsVersion)
      implements ReadMessage {
    /** A node reads only its id. */
    public Open repeat() {
      return new Open(
          scan,
          new int[0],
          false,
          Slice.EMPTY,
          Optional.empty(),
          Optional.empty(),
          false,
          List.of(),
          false,
          List.of(),
          0);
    }
  }

  /**
   * Keeps a run alive, confirms the pages before {@code received} and permits those before {@code
   * limit}.
   */
  @Tag(2)
  record Pull(long scan, long run, int received, int limit, boolean resend)
      implements ReadMessage {}

  /** Ends a scan. Not needed after an answer of one page, which the node forgets as it sends it. */
  @Tag(3)
  record Close(long scan) implements ReadMessage {}

  /**
   * The scan is alive and has nothing new to send.
   *
   * @param queued whether it waits behind other long scans
   * @param scanNanos how long the node's threads have worked on it
   * @param lengthy whether it has proved long, or waits for the object store
   * @param delayMicros the node's {@link QueueDelay}
   * @param storeSilentNanos how long it has waited for the object store without an answer
   * @param stopping whether the node is about to stop, so that the rest must be fetched at once
   * @param onlyFetches whether it is lengthy only for the object store, and has not proved long
   */
  @Tag(4)
  record Working(
      long scan,
      boolean queued,
      long scanNanos,
      boolean lengthy,
      long delayMicros,
      long storeSilentNanos,
      boolean stopping,
      boolean onlyFetches)
      implements ReadMessage {}

  /**
   * The next bytes of the answer.
   *
   * @param refused regions that this run leaves out
   * @param chunkEnd present if these bytes complete a chunk, which can be decoded on its own
   * @param delayMicros the node's {@link QueueDelay}
   * @param cost of the whole run, with the last page of its data
   */
  @Tag(5)
  record Page(
      long scan,
      long run,
      int number,
      List<Refusal> refused,
      Slice bytes,
      Optional<Progress> chunkEnd,
      boolean last,
      long delayMicros,
      Optional<ReadCost> cost)
      implements ReadMessage {}

  @Tag(6)
  record Failed(long scan, long run, QueryException.Kind kind, String message)
      implements ReadMessage {}

  /** For some of an {@link Open}'s copies. It may be lost, since the next read asks again. */
  @Tag(7)
  record Summaries(long scan, List<SummaryUpdate> updates) implements ReadMessage {}

  /**
   * With a {@code firstChild} other than 0, the region is split, and its children are to be asked.
   */
  record Refusal(int region, Optional<Address> leader, int firstChild) {
    public Refusal(int region, Optional<Address> leader) {
      this(region, leader, RegionLayout.UNSPLIT);
    }
  }

  /**
   * Where a chunk of an export leaves the scan.
   *
   * @param finished regions whose last points are in this chunk or an earlier one
   * @param unfinished a region with points in this chunk and more to come, if any
   */
  record Progress(List<Integer> finished, Optional<Integer> unfinished) {
    public static final Progress NONE = new Progress(List.of(), Optional.empty());
  }
}
