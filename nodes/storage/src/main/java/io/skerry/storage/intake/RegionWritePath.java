package io.skerry.storage.intake;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.env.Loop;
import io.skerry.base.format.Feature;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.logclient.Log;
import io.skerry.logclient.Origin;
import io.skerry.logclient.Owner;
import io.skerry.logclient.Recipient;
import io.skerry.rows.Numbering;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import io.skerry.storage.services.StorageMetrics;
import io.skerry.write.NumberRequest;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.PartEntry;
import io.skerry.write.WriteMessage;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's write path for one epoch: numbers parts' keys, logs the parts in order, and applies
 * them once they are committed.
 *
 * <p>An acknowledgement waits for the commit alone. While the region is replaying, or has no room,
 * entries are not applied as they commit but later, and reads wait for that instead.
 */
public final class RegionWritePath {
  /** With fewer, applying them would take most turns, while later frames wait. */
  private static final int PAGES_PER_STEP = 8;

  // For each gateway slot, what this epoch knows of the newest generation that it has seen there.
  private static final int GENERATION = 0;
  private static final int LOGGED_CUT = 1;
  private static final int COMMITTED_CUT = 2;

  /** 1 once the earlier epochs' marks are taken into account, so they need no more looks. */
  private static final int CHECKED = 3;

  private static final int LONGS_PER_SLOT = 4;

  private final int region;

  private final RegionData data;
  private final Log.RegionWriter writer;
  private final Gateways gateways;
  private final MemoryBudget memory;
  private final StorageMetrics metrics;
  private final PartEntry scratchEntry;
  private final long inherited;
  private final Supplier<HotKey> hotKeys;
  private long[] streams = {};

  private final KeyDictionaryWriter numbers;
  private final Loop loop;
  private final FormatLevel formats;
  private final long claim;

  /** Runs while gateways are being told that their numbers will end. */
  private Loop.@Nullable Timer renumbering;

  /** Whether a gateway may have numbers, of whose end it has not been told. */
  private boolean toldNumbers;

  /** Null while all that is committed is applied. */
  private @Nullable Backlog backlog;

  /** While the manifest is not loaded: the gateways whose parts may be logged all the same. */
  private @Nullable Set<GatewayIdentity> vouched = Set.of();

  private long logged;
  private long committed;

  /** The last entry that the log has answered for, and whose gateway has been told. */
  private long answered;

  private long uncheckedThrough;
  private long lastDefining;
  private long writtenBytes;
  private long addedBytes;
  private long inFlightBytes;

  private @Nullable HotKey hotKey;
  private @Nullable Runnable onAllCommitted;

  /** Takes writes after {@code inherited}, the last entry of the earlier epochs. */
  public RegionWritePath(
      int region,
      RegionData data,
      Log.RegionWriter writer,
      long inherited,
      Services services,
      Gateways gateways) {
    this.region = region;
    this.data = data;
    this.writer = writer;
    this.inherited = inherited;
    this.gateways = gateways;
    memory = services.memory();
    hotKeys = () -> new HotKey(services.lineage());
    loop = services.loop();
    formats = services.context().formats();
    claim = Owner.of(services.context()).claimOf(writer.epoch());
    numbers = new KeyDictionaryWriter(services, inherited > 0);
    metrics = services.metrics();
    scratchEntry = services.scratchEntry();
    logged = inherited;
    committed = inherited;
    answered = inherited;
    uncheckedThrough = inherited;
    lastDefining = inherited;
  }

  /** Before the manifest is loaded, takes these gateways' parts and no others. */
  public void vouchFor(Set<GatewayIdentity> gateways) {
    Invariant.check(vouched != null, "a manifest says itself which gateways are superseded");
    vouched = gateways;
  }

  public void onManifestLoaded() {
    vouched = null;
  }

  /** Every acknowledged entry, of this epoch or an earlier one, is at or below this. */
  public long logged() {
    return logged;
  }

  /**
   * The last entry that is known here to be committed. The log may have acknowledged later ones.
   */
  public long committed() {
    return committed;
  }

  /** No entry after this one adds to the table, or replaces it. */
  public long lastDefining() {
    return lastDefining;
  }

  public boolean behind() {
    return data.applied() < committed;
  }

  /** After this entry the log holds no part of a generation that was already superseded. */
  public long uncheckedThrough() {
    return uncheckedThrough;
  }

  /** The size of the rows that it has logged, as gateways count it. */
  public long writtenBytes() {
    return writtenBytes;
  }

  /** The same, but a key counts only when it is new, since only then does it take memory. */
  public long addedBytes() {
    return addedBytes;
  }

  /** How much this epoch has added to the backlog since the region last had none. */
  public long deferredBytes() {
    return backlog == null ? 0 : backlog.addedBytes();
  }

  /** Counts no more than this of what is in the backlog now. */
  public void capDeferred(long bytes) {
    if (backlog != null) {
      backlog.capAdded(bytes);
    }
  }

  /** The memory of numbers that a flush would end. */
  public long numberingBytes() {
    return numbers.provisionalBytes();
  }

  /** That of numbers which last as long as the table. */
  public long tableNumberingBytes() {
    return numbers.tableBytes();
  }

  /** Whether it has yet to learn the table that the earlier epochs left. */
  public boolean awaitsTable() {
    return numbers.awaitTable();
  }

  /** Whether a flush can leave the numbers as they are. */
  public boolean numbersOutliveFlush() {
    return numbers.ofTable();
  }

  /**
   * Pulls into the processor's cache what a frame's parts will need, for the intakes that take
   * them. Each loop follows one more pointer for every part, so that their cache misses overlap.
   *
   * @return a sum of what was read, which the caller must keep so that the reads are not dropped
   */
  public static long warm(@Nullable RegionWritePath[] byPart, int slot) {
    long sum = 0;
    @Nullable KeyDictionaryWriter[] numbers = new KeyDictionaryWriter[byPart.length];
    for (RegionWritePath intake : byPart) {
      sum += intake == null ? 0 : intake.logged + intake.writtenBytes;
    }
    int stream = slot * LONGS_PER_SLOT;
    for (int part = 0; part < byPart.length; part++) {
      RegionWritePath intake = byPart[part];
      if (intake != null) {
        numbers[part] = intake.numbers;
        long[] streams = intake.streams;
        sum += stream < streams.length ? streams[stream] + streams[stream + CHECKED] : 0;
        sum += intake.writer.touch();
      }
    }
    return sum + KeyDictionaryWriter.warm(numbers);
  }

  /** The same for the look-ups of the texts that some of the frame's parts spell out. */
  public static long warmTexts(
      @Nullable RegionWritePath[] byPart, NumberedFrameReader parts, int firstPart, int endPart) {
    long sum = 0;
    for (int step = 0; step < Numbering.TOUCH_STEPS; step++) {
      for (int part = firstPart; part < endPart; part++) {
        RegionWritePath intake = byPart[part];
        if (intake != null && parts.spelledTexts(part) > 0) {
          sum += intake.numbers.touchTexts(parts, part, step);
        }
      }
    }
    return sum;
  }

  /** Logs a part of the frame in hand, unless it is a repeat or must be sent again. */
  public void accept(Arrival arrival, int part) {
    Gateways.Session from = arrival.session();
    int stream = from.slot() * LONGS_PER_SLOT;
    boolean checked = isChecked(stream, from);
    if (!checked && !check(stream, from)) {
      from.tell(new WriteMessage.Superseded(region));
    } else if (arrival.cut() <= streams[stream + LOGGED_CUT]) {
      onRepeat(from, arrival.cut(), streams[stream + COMMITTED_CUT]);
    } else if (mustWait(arrival, part, stream)) {
      metrics.partsDropped.increment();
      from.tell(new WriteMessage.Wait(region));
    } else {
      log(arrival, part);
      streams[stream + LOGGED_CUT] = arrival.cut();
      if (!checked && !hasEarlierMarks()) {
        uncheckedThrough = logged;
      }
    }
  }

  private boolean mustWait(Arrival arrival, int part, int stream) {
    return arrival.parts().previousCut(part) > streams[stream + LOGGED_CUT]
        || (vouched != null && !vouched.contains(arrival.session().identity()))
        || arrival.late()
        // A part's own definitions must not turn it away, or it would start again for ever.
        || !(memory.mayLog(arrival.parts().bytes(part)) || arrival.isBegun(part))
        || !numbers.canWrite(arrival, part);
  }

  /**
   * Numbers a few pages of a part's texts, so that {@link #accept} has less to do. Returns the next
   * text, or their count if nothing more is to be done ahead.
   */
  public int prepare(Arrival arrival, int part, int text) {
    NumberedFrameReader parts = arrival.parts();
    int texts = parts.spelledTexts(part);
    Gateways.Session from = arrival.session();
    int stream = from.slot() * LONGS_PER_SLOT;
    if (text == 0) {
      numbers.endIfLeftFull();
    }
    if (!numbers.mustDefineAhead(parts, part)
        || (!isChecked(stream, from) && !check(stream, from))
        || arrival.cut() <= streams[stream + LOGGED_CUT]
        || mustWait(arrival, part, stream)) {
      return texts;
    }
    long perStep =
        Math.max(1, (long) texts * PAGES_PER_STEP * memory.pageBytes() / parts.bytes(part));
    int end = (int) Math.min(texts, text + perStep);
    arrival.markBegun(part);
    stateNumbers();
    defineAhead(parts, part, text, end);
    return end;
  }

  /** Answers a gateway that has had no word of a part. */
  public void inquire(Gateways.Session from, long cut, boolean getsReceipts) {
    int stream = from.slot() * LONGS_PER_SLOT;
    if (!isChecked(stream, from) && !check(stream, from)) {
      from.tell(new WriteMessage.Superseded(region));
    } else if (cut <= streams[stream + LOGGED_CUT]) {
      onRepeat(from, cut, streams[stream + COMMITTED_CUT]);
      if (cut < streams[stream + COMMITTED_CUT]) {
        // It stands for those between, whose receipts may be lost too.
        from.acknowledge(region, streams[stream + COMMITTED_CUT]);
      }
      if (!getsReceipts) {
        from.missesReceipt(cut, cut <= streams[stream + COMMITTED_CUT]);
      }
    } else {
      from.tell(new WriteMessage.Wait(region));
    }
  }

  private boolean isChecked(int stream, Gateways.Session from) {
    return stream < streams.length
        && streams[stream + GENERATION] == from.generation()
        && streams[stream + CHECKED] != 0;
  }

  /** Brings a stream up to date with the marks, or returns false if its sender is superseded. */
  private boolean check(int stream, Gateways.Session from) {
    if (stream >= streams.length) {
      streams = Arrays.copyOf(streams, stream + LONGS_PER_SLOT);
    }
    long generation = from.generation();
    if (streams[stream + GENERATION] > generation
        || data.marks().superseded(from.slot(), generation)) {
      return false;
    }
    if (streams[stream + GENERATION] < generation) {
      Arrays.fill(streams, stream, stream + LONGS_PER_SLOT, 0);
      streams[stream + GENERATION] = generation;
    }
    long mark = data.marks().sequence(from.slot(), generation);
    streams[stream + LOGGED_CUT] = Math.max(streams[stream + LOGGED_CUT], mark);
    streams[stream + COMMITTED_CUT] = Math.max(streams[stream + COMMITTED_CUT], mark);
    streams[stream + CHECKED] = hasEarlierMarks() ? 1 : 0;
    return true;
  }

  private boolean hasEarlierMarks() {
    return data.applied() >= inherited && hasBase();
  }

  /**
   * Whether the region has the files and table that its entries follow, so that they can be
   * applied.
   */
  private boolean hasBase() {
    return vouched == null && !data.awaitsParent() && !data.table().isLacking();
  }

  private void onRepeat(Gateways.Session from, long cut, long committedCut) {
    if (cut <= committedCut) {
      from.acknowledge(region, cut);
    } else {
      writer.hurry();
    }
  }

  private void stateNumbers() {
    if (numbers.hasUnstated()) {
      numbers.stateNumbers(nextNumbering()).forEach(entry -> append(entry, null, 0));
      onDefining();
    }
  }

  private void defineAhead(NumberedFrameReader parts, int part, int from, int to) {
    long definedBefore = numbers.definedBytes();
    numbers
        .defineAhead(parts, part, from, to, nextNumbering())
        .forEach(each -> append(each, null, 0));
    onDefining();
    addedBytes += numbers.definedBytes() - definedBefore;
  }

  private void log(Arrival arrival, int part) {
    stateNumbers();
    if (numbers.mustDefineAhead(arrival.parts(), part)) {
      // The numbers may have started again since it was prepared.
      defineAhead(arrival.parts(), part, 0, arrival.parts().spelledTexts(part));
    }
    long definedBefore = numbers.definedBytes();
    Slice entry = arrival.encode(part, numbers, numbers.begin() ? nextNumbering() : 0);
    if (arrival.frame().ranked()) {
      PartEntry.markRanked(entry);
    }
    append(entry, arrival.recipient(), arrival.cut());
    if (arrival.defined()) {
      numbers.takeCopies().forEach(copy -> append(copy, null, 0));
      onDefining();
    }
    writtenBytes += arrival.parts().bytes(part);
    addedBytes += arrival.parts().bytesWithoutKeys(part) + numbers.definedBytes() - definedBefore;
    takeSample(arrival.parts(), part);
    answerRequest(arrival, part);
  }

  private void answerRequest(Arrival arrival, int part) {
    NumberRequest request = arrival.parts().request(part);
    if (request != null && renumbering == null && numbers.mayTell()) {
      boolean standsAlone = arrival.parts().knownTexts(part) == 0;
      arrival
          .session()
          .answer(
              numbers.answer(region, request, standsAlone, arrival.spelledNumbers()), standsAlone);
      toldNumbers = true;
    }
  }

  private void onDefining() {
    lastDefining = logged;
    data.summary().forget();
  }

  private void append(Slice entry, @Nullable Recipient recipient, long cut) {
    if (formats.has(Feature.FIXED_RANK)) {
      PartEntry.markRanked(entry);
    }
    logged = writer.append(entry, recipient, cut);
    inFlightBytes += entry.length();
    memory.addInFlight(entry.length());
  }

  /** Differs within an epoch, and between epochs and regions but for one chance in 2^32. */
  private int nextNumbering() {
    return (int)
        (1 + Math.floorMod(claim + region * 0x9E37_79B9_7F4A_7C15L + logged, 0xFFFF_FFFFL));
  }

  /** What this epoch's manifests are to say of themselves. */
  public Origin origin(long deletedThrough) {
    return new Origin(claim, inherited, deletedThrough);
  }

  private void takeSample(NumberedFrameReader frame, int part) {
    if (frame.hasSample(part)) {
      for (ByteReader keys = new ByteReader(frame.sample(part)); keys.hasRemaining(); ) {
        sample(keys.readSized());
      }
    }
  }

  private void sample(Slice key) {
    if (hotKey == null) {
      hotKey = hotKeys.get();
    }
    hotKey.sample(key);
  }

  /** See {@link HotKey#name}. */
  public String hotKey() {
    return hotKey == null ? "" : hotKey.name();
  }

  /** See {@link HotKey#unlabelledLead}. */
  public int unlabelledLead() {
    return hotKey == null ? 0 : hotKey.unlabelledLead();
  }

  /** Runs a task once all that is logged is committed. No part may be accepted meanwhile. */
  public void whenAllCommitted(Runnable task) {
    if (answered == logged) {
      onAllCommitted = null;
      task.run();
    } else {
      onAllCommitted = task;
      writer.hurry();
    }
  }

  /**
   * Says whether {@link #endNumbering} may be called now. Otherwise it tells the gateways that may
   * have its numbers, whose next parts would be dropped, and runs {@code retry} once they have
   * heard.
   */
  public boolean mayEndNumbering(Runnable retry) {
    if (renumbering == null && (toldNumbers || numbers.translates())) {
      toldNumbers = false;
      gateways.tellAll(new WriteMessage.Renumber(region));
      renumbering =
          loop.after(
              WriteMessage.Renumber.NOTICE,
              () -> {
                renumbering = null;
                numbers.forgetTranslations();
                retry.run();
              });
    }
    // A flood would double the buffer meanwhile, and so the wait for any of its memory.
    return renumbering == null
        || !memory.mayFlushAtLeisure()
        || data.buffers().liveBytes() > memory.chunkBytes() + memory.floodBytes() / 2;
  }

  private void dropNumbers() {
    numbers.end();
    if (renumbering != null) {
      renumbering.cancel();
      renumbering = null;
    }
  }

  /** Has the next entry start the numbers again, and returns the last that uses the old ones. */
  public long endNumbering() {
    dropNumbers();
    writer.hurry();
    return logged;
  }

  /** Ends a buffer and not the numbers, and returns its last entry. */
  public long endBuffer() {
    numbers.onFlush();
    writer.hurry();
    return logged;
  }

  /** Follows {@link #endNumbering}. Logs the start of a new table, and returns that entry. */
  public long startTable() {
    append(numbers.startTable(nextNumbering()), null, 0);
    onDefining();
    return logged;
  }

  public void onCommitted(long sequence, Slice entry, boolean receiptSent) {
    Invariant.check(
        sequence == answered + 1 && sequence <= logged, "logged entries commit in order");
    answered = sequence;
    inFlightBytes -= entry.length();
    memory.addInFlight(-entry.length());

    PartEntry part = scratchEntry;
    part.reset(entry);
    if (part.isPart()) {
      metrics.countPart(entry.length());
      int stream = part.slot() * LONGS_PER_SLOT;
      if (streams[stream + GENERATION] == part.generation()) {
        streams[stream + COMMITTED_CUT] = Math.max(streams[stream + COMMITTED_CUT], part.cut());
      }
      gateways.onCommitted(region, part, receiptSent);
    }

    if (sequence > committed) {
      commit(sequence, entry, part);
    }
    if (onAllCommitted != null && answered == logged) {
      whenAllCommitted(onAllCommitted);
    }
  }

  /** See {@link Log.WriterListener#onConfirmed}. */
  public void onConfirmed(long sequence, Slice entry) {
    scratchEntry.reset(entry);
    commit(sequence, entry, scratchEntry);
  }

  private void commit(long sequence, Slice entry, PartEntry part) {
    Invariant.check(sequence == committed + 1, "entries are applied in order");
    committed = sequence;
    if (sequence == data.applier().received() + 1 && memory.mayApply() && hasBase()) {
      data.applier().applyNext(entry, part);
      if (part.defines()) {
        followTable();
      }
      data.wakeWaiters();
    } else if (sequence > data.applier().received()) {
      if (backlog == null) {
        backlog = new Backlog(memory);
      }
      backlog.add(sequence, entry, data.awaitsLog());
      metrics.entriesDeferred.increment();
    }
  }

  /** Applies the deferred entries that replay has reached. */
  public void applyRecent() {
    if (backlog != null && hasBase()) {
      backlog.applyTo(data);
    }
    if (backlog != null && !behind()) {
      backlog.clear();
      backlog = null;
    }
    followTable();
  }

  private void followTable() {
    if (numbers.awaitTable() && hasEarlierMarks()) {
      numbers.continueFrom(data.table().whole(), data.table().statedTexts());
    } else if (numbers.awaitApply()) {
      numbers.onApplied(data.table().whole(), data.table().numbering());
    }
  }

  /**
   * Checks the order of a leader's counters, each of which names an entry of its region.
   *
   * <pre>
   * checkpoint &lt;= frozen &lt;= applied &lt;= received &lt;= committed &lt;= logged
   *               inherited &lt;= answered &lt;= committed
   * </pre>
   *
   * The log's writer has the same {@code answered} and {@code committed}. They differ when the log
   * has confirmed entries to a reader before it has answered for them.
   */
  public void checkProgress() {
    long frozen = data.buffers().frozenThrough();
    Invariant.check(
        data.checkpoint().sequence() <= frozen, "a checkpoint covers only frozen entries");
    Invariant.check(frozen <= data.applied(), "only applied entries are frozen");
    Invariant.check(data.applier().received() <= committed, "only committed entries are applied");
    Invariant.check(
        inherited <= answered && answered <= committed && committed <= logged,
        "entries are logged, committed and answered in that order");
  }

  /** Ends the epoch. */
  public void close() {
    memory.addInFlight(-inFlightBytes);
    inFlightBytes = 0;
    dropNumbers();
    if (backlog != null) {
      backlog.clear();
    }
  }
}
