package io.skerry.storage.services;

import io.skerry.base.Invariant;

/**
 * The node's one account of write memory, and the levels at which it acts.
 *
 * <p>As memory fills: buffers are flushed, replay waits and large regions are slowed, those regions
 * leave new entries in the log, and then credit ends. What was admitted before that is still logged
 * and acknowledged, but past the budget it is not applied: the region reads it back from the log
 * once there is room.
 *
 * <p>Room is <i>lent</i> for entries that other nodes took in, and for what a slowed region holds
 * over its share, until they are flushed. The upper levels rise by the loan, so the node's other
 * regions keep their room. Only the first kind may pass the budget, at the cost of the readers'
 * allowance.
 */
public final class MemoryBudget {
  private static final int MIN_PAGE_BYTES = 1 << 10;

  /**
   * Applying this much holds up the loop, and so other regions' writes, for about a millisecond.
   */
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Other threads load most of such a page, so it holds up the loop for little longer. */
  private static final int MAX_LEADER_PAGE_BYTES = 1 << 20;

  private static final long MIN_IN_FLIGHT_BYTES = 4 << 20;

  private static final long MAX_UNHEARD_BYTES = 2 << 20;

  private final long limit;
  private final long flushHeapBytes;
  private final Runnable onDrift;
  private long bufferBytes;
  private long numberBytes;
  private long tableBytes;
  private long inFlightBytes;
  private long pinnedBytes;
  private long deferredBytes;
  private long inheritedBytes;
  private long excessBytes;
  private long flushingBytes;
  private long driftBytes;

  /** Calls {@code onDrift} each time that buffers have changed by a small part of the limit. */
  public MemoryBudget(StorageSettings settings, Runnable onDrift) {
    limit = settings.writeBufferBytes();
    flushHeapBytes = settings.lsm().mergeHeapBytes() + limit / 2;
    this.onDrift = onDrift;
  }

  public long limit() {
    return limit;
  }

  /** What the running flushes may take together, beside their buffers. A larger one runs alone. */
  public long flushHeapBytes() {
    return flushHeapBytes;
  }

  /**
   * Live and frozen buffers, of leaders and followers, and the numbers of their keys. A region in
   * mid-replay cannot free its numbers, so they never count for so much that replays would stop.
   */
  public long bufferBytes() {
    return bufferBytes + Math.min(numberBytes, numberLimit()) + lentToTablesBytes();
  }

  /** What tables take beyond their own heap counts as buffers. */
  public long lentToTablesBytes() {
    return Math.clamp(tableBytes - tableLimit(), 0, tableCeiling() - tableLimit());
  }

  private long numberLimit() {
    return limit / 4;
  }

  /** Whether a leader that awaits its table may keep so much of the text that it has logged. */
  public boolean mayKeepTexts(int bytes) {
    return bytes <= tableTailBytes() || numberBytes + bytes <= numberLimit();
  }

  /** Parts that wait for their commit, or for their turn to be applied. */
  public long inFlightBytes() {
    return inFlightBytes;
  }

  /** Buffers that only readers still hold. They have an allowance of their own. */
  public long pinnedBytes() {
    return pinnedBytes;
  }

  /**
   * Checks the accounts, since a leak would slow writers for good with no error, and the order in
   * which the levels are reached. Readers may outlast the last region.
   */
  public void check(boolean hasNoRegion) {
    Invariant.check(
        (bufferBytes | numberBytes | tableBytes | inFlightBytes | pinnedBytes | deferredBytes) >= 0,
        "no more memory is given back than was taken");
    Invariant.check(
        !hasNoRegion || (bufferBytes | numberBytes | tableBytes | inFlightBytes) == 0,
        "a node without regions holds no write memory");
    Invariant.check(
        flushLevel() <= slowLevel()
            && slowLevel() <= crowdedLevel()
            && crowdedLevel() <= closeLevel()
            && closeLevel() <= borrowLevel()
            && closeLevel() <= creditLevel(),
        "buffers are flushed, then slowed and then closed");
  }

  public long used() {
    return bufferBytes() + inFlightBytes;
  }

  public void addBuffered(long bytes) {
    bufferBytes += bytes;
    drift(bytes);
  }

  /** Notes a change in what regions hold, in buffers or in the log for later. */
  public void drift(long bytes) {
    driftBytes += Math.abs(bytes);
    if (driftBytes > limit >> 6) {
      driftBytes = 0;
      onDrift.run();
    }
  }

  public void addNumbers(long bytes) {
    numberBytes += bytes;
  }

  /** The stored tables of series. Up to their limit they have heap of their own. */
  public long tableBytes() {
    return tableBytes;
  }

  public void addTables(long bytes) {
    tableBytes += bytes;
  }

  /** Above this, followers drop their tables, and leaders' borrow from the buffers. */
  public long tableLimit() {
    return tableLimitOf(limit);
  }

  /** Above this, some leaders' tables start again. */
  public long tableCeiling() {
    return limit * 15 / 16;
  }

  private static long tableLimitOf(long limit) {
    return limit * 3 / 4;
  }

  /** The heap for a budget of this size: that of the writers, the readers and the tables. */
  public static long heapFor(long limit) {
    return 2 * limit + tableLimitOf(limit);
  }

  /**
   * A leader may pass the limit, since other tables then make room. A follower stays clear of it.
   */
  public boolean mayLoadTable(long bytes, boolean follows) {
    return bytes <= 0 || (follows ? tableBytes + bytes <= limit / 2 : tableBytes < limit);
  }

  /** A table starts again once its texts are this long, since a flush may spell all of them out. */
  public long tableTextBytes() {
    return Math.min(limit / 6, 256 << 20);
  }

  /** A manifest holds a table's newest texts itself, up to this length. */
  public long tableTailBytes() {
    return Math.min(limit / 2048, 8 << 10);
  }

  public void addInFlight(long bytes) {
    inFlightBytes += bytes;
  }

  public void addPinned(long bytes) {
    pinnedBytes += bytes;
  }

  /** Sets how much is acknowledged but only in the log, for which memory will be needed. */
  public void setDeferredBytes(long bytes) {
    deferredBytes = bytes;
  }

  /** Sets how much came from other nodes, and how much slowed regions hold over their shares. */
  public void lend(long inherited, long excess) {
    inheritedBytes = inherited;
    excessBytes = excess;
  }

  private long lentBytesWith(long excess) {
    return Math.min(inheritedBytes + excess, maxLentBytes());
  }

  private long maxLentBytes() {
    return limit * 4 / 10;
  }

  /** What gateways may still be promised; not positive if nothing. */
  public long creditBytes() {
    return creditLevel() - used() - deferredBytes;
  }

  /** Sets the size of the frozen buffers that flushes are expected to free. */
  public void setFlushingBytes(long bytes) {
    flushingBytes = bytes;
  }

  /**
   * The last of the credit, on which live writes go on until a flush ends. Back-fill is kept from
   * no more than flushes will free, or it could wait for ever.
   */
  public long liveReserveBytes() {
    return Math.min(limit * 15 / 100, flushingBytes);
  }

  /** Buffers that are not on their way to files are kept below this. */
  public long flushLevel() {
    return limit / 2 - lentToTablesBytes();
  }

  public long slowLevel() {
    return limit * 6 / 10;
  }

  /** Above this a large region is slowed even if its neighbours are as large. */
  public long crowdedLevel() {
    return limit * 68 / 100;
  }

  public long closeLevel() {
    return limit * 78 / 100 + lentBytesWith(0);
  }

  /** The close level while flushes are on their way. It leaves the others a 20th. */
  public long borrowLevel() {
    return limit * 78 / 100 + lentBytesWith(limit * 17 / 100);
  }

  /** A failover's replay leaves a part of the largest loan to the region's light senders. */
  public long failoverLevel() {
    return limit * 108 / 100;
  }

  /** A move can be declined, so its target leaves more. */
  public long moveLevel() {
    return limit * 98 / 100;
  }

  /** How much later than the large regions the small ones are slowed and closed. */
  public long smallRegionGraceBytes() {
    return limit / 5;
  }

  /**
   * How much a slowed region may still grow before it is closed. Its share also shrinks as its
   * neighbours grow, and closing it then would save next to nothing.
   */
  public long slowedGrowthBytes() {
    return limit / 20;
  }

  /** A sender at this rate leaves a slowed region's flushes some seconds to make room. */
  public long lightBytesPerSecond() {
    return limit / 64;
  }

  /** A slowed region that grows by this much is judged at once, or it would soon be closed. */
  public long floodBytes() {
    return limit / 32;
  }

  /**
   * A region that holds this much is slowed, however much is free. Its flushes are busy by then,
   * and no other node could follow it or take it over if it held more.
   */
  public long regionLevel() {
    return limit * 4 / 10;
  }

  public long creditLevel() {
    return limit * 9 / 10 + lentBytesWith(Math.min(excessBytes, limit / 10));
  }

  /** Followers cannot flush, so above this they ask their leaders to. */
  public long followerAskLevel() {
    return limit * 35 / 100;
  }

  public long followerStopLevel() {
    return limit * 45 / 100;
  }

  /** A buffer this large is flushed at once, so a hot region flushes several in parallel. */
  public long chunkBytes() {
    return limit / 8;
  }

  /** Files that wait for the store stay in the heap up to this much, and so do their endings. */
  public long waitingFileBytes() {
    return limit / 16;
  }

  /** A region starts its provisional numbers again once it has given them to this much text. */
  public long definitionsPerRegionBytes() {
    return Math.min(limit / 16, 64 << 20);
  }

  /** A part with more text has it logged ahead, in pages. Any heap has room for copies of 1 MiB. */
  public long definitionsPerEntryBytes() {
    return Math.max(definitionsPerRegionBytes(), 1 << 20);
  }

  /** Whether commits may go unheard of for a while, which hides how much memory they will take. */
  public boolean mayHearLate() {
    return hasPlentyOfRoom() && inFlightBytes < Math.min(limit / 32, MAX_UNHEARD_BYTES);
  }

  public boolean hasPlentyOfRoom() {
    return used() < slowLevel();
  }

  /** Whether a flush may wait a moment, for the gateways that number their keys to hear of it. */
  public boolean mayFlushAtLeisure() {
    return hasPlentyOfRoom();
  }

  /** How much of the log one read asks for. */
  public int pageBytes() {
    return Math.clamp(limit / 128, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
  }

  /**
   * The same for a leader. Its reads wait, and a log node sends it one page for each round trip.
   */
  public int leaderPageBytes() {
    return hasPlentyOfRoom()
        ? Math.clamp(limit / 128, MIN_PAGE_BYTES, MAX_LEADER_PAGE_BYTES)
        : pageBytes();
  }

  /** Replayed pages of this size together may wait for other threads to load them. */
  public long unloadedPageBytes() {
    return limit / 32;
  }

  /** Tables of this size together are loaded side by side. */
  public long tableLoadBytes() {
    return Math.min(limit / 64, 8 << 20);
  }

  public boolean mayApply() {
    return mayApplyHeld(0);
  }

  /** The same for an entry that already counts as {@linkplain #inFlightBytes in flight}. */
  public boolean mayApplyHeld(int entryBytes) {
    return used() - entryBytes < limit + lentBytesWith(0);
  }

  public boolean mayReplay() {
    return mayApply() && used() < failoverLevel();
  }

  /**
   * False only while gateways have overrun their credit, as each may by one large request. Small
   * parts go on for longer, so that those do not stop the node's other regions.
   */
  public boolean mayLog(long partBytes) {
    return inFlightBytes
        < Math.max(partBytes > pageBytes() ? limit / 2 : limit, MIN_IN_FLIGHT_BYTES);
  }

  /** Whether they hold more than the least that they are ever allowed. */
  public boolean readersHoldMuch() {
    return pinnedBytes > limit / 4;
  }

  public boolean readersHoldTooMuch() {
    long allowance =
        limit
            - Math.clamp(used() - limit, 0, maxLentBytes())
            - Math.max(0, tableBytes - tableLimit());
    return readersHoldMuch() && pinnedBytes > allowance;
  }
}
