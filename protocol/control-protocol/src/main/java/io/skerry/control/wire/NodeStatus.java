package io.skerry.control.wire;

import io.skerry.base.codec.Tag;
import java.util.List;

/** Measurements that ride on a heartbeat about once a second. */
public sealed interface NodeStatus {
  /**
   * How long a disk's room would last if the object store freed none of it: at least 1, or 0 if
   * nothing is written or the node does not say.
   */
  static long secondsLeft(long roomBytes, double bytesPerSecond) {
    return bytesPerSecond < 1 ? 0 : Math.max(1, (long) (roomBytes / bytesPerSecond));
  }

  /** Nothing new. */
  @Tag(1)
  record None() implements NodeStatus {}

  /**
   * A storage node's totals, over the regions it leads for the rate and over all for the buffer.
   *
   * @param storeTroubled whether calls to the object store fail, or work waits long for it
   * @param uploadMicros while work waits, the time for each probe's worth of uploads; otherwise 0
   * @param memoryBytes the sum of the largest buffers that the regions it leads have had lately
   * @param nameKeptApart a metric name that it has lately made for a second spelling, or empty
   * @param lostFile a data file that it has lately found damaged or missing, or empty
   * @param followersWithoutRoom how many regions it cannot follow, since their tables do not fit
   * @param slowedRegions some of the regions whose senders it holds back for their memory
   * @param spilledBytes the files that wait for the object store on its disk
   * @param furthestBehind if there are such files, the region that has the most to upload, or -1
   * @param secondsLeft see {@link #secondsLeft}
   * @param readsPerSecond what reads cost it, as the bytes of writes that would cost as much
   * @param tableBytes what the tables of series of the regions it leads take, or would if they fit
   * @param tableLimit the room for those; 0 from 0.8.0
   * @param emptyRegions how many of the regions it leads hold nothing
   * @param unlabelledLead by how many of its regions' latest sampled rows those with no partition
   *     label outnumber the others
   * @param scanPermille the share of its query threads' time that wide scans took; 0 from 0.9.0
   * @param scanWaitMicros how long the mean wide scan was in its queues and on those threads
   */
  @Tag(2)
  record Storage(
      long bytesPerSecond,
      long bufferBytes,
      long bufferLimit,
      long largestRegionBytes,
      boolean logSilent,
      boolean storeTroubled,
      long uploadMicros,
      long memoryBytes,
      String nameKeptApart,
      String lostFile,
      int followersWithoutRoom,
      List<Integer> slowedRegions,
      long spilledBytes,
      int furthestBehind,
      long secondsLeft,
      long readsPerSecond,
      long tableBytes,
      long tableLimit,
      int emptyRegions,
      int unlabelledLead,
      int scanPermille,
      long scanWaitMicros)
      implements NodeStatus {
    public static final Storage NOTHING =
        new Storage(
            0, 0, 0, 0, false, false, 0, 0, "", "", 0, List.of(), 0, -1, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  /**
   * Every replica on a log node, and the rate at which it journals them all.
   *
   * @param lowOnDisk whether it has too little room to admit new writes
   * @param logsAside the names of the logs of other histories that its disk keeps
   * @param saturated whether entries are queueing on any of its links
   * @param storeless whether it has for seconds tried in vain to use the object store
   * @param loopPercent the share of the time for which its loop has lately run; 0 from 0.8.0
   * @param secondsLeft see {@link #secondsLeft}
   */
  @Tag(3)
  record Topics(
      List<TopicStatus> replicas,
      long bytesPerSecond,
      boolean lowOnDisk,
      List<String> logsAside,
      boolean saturated,
      boolean storeless,
      int loopPercent,
      long secondsLeft)
      implements NodeStatus {}

  /**
   * Whether a gateway still lacks its {@link GatewayIdentity}.
   *
   * @param resumed if it has started without the store, its last stored start's generation; else 0
   * @param writeWaitMicros the mean wait of the last second's live writes; 0 from 0.9.0
   */
  @Tag(4)
  record Gateway(boolean needsIdentity, long resumed, long writeWaitMicros) implements NodeStatus {}
}
