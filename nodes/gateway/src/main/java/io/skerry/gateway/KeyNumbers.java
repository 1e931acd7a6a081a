package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.cluster.NodeContext;
import io.skerry.control.RegionTree;
import io.skerry.rows.NumberCache;
import io.skerry.rows.Searches;
import io.skerry.write.NumberAnswer;
import io.skerry.write.NumberRequest;
import io.skerry.write.TablePrefix;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The numbers that regions' tables have for keys and schemas, as their leaders have told them. So a
 * text is spelled out once, and not with every row.
 *
 * <p>All entries with a region's present <i>stamp</i> are numbers within one {@link TablePrefix}.
 * When its leader changes they are in doubt, and parts spell everything out. The new leader's first
 * answer says whether its table begins with that prefix. If so they are used again, and otherwise
 * the region gets the next stamp.
 *
 * <p>Only the loop changes a stamp. Any thread may look numbers up, if it first notes the {@link
 * #version}.
 */
final class KeyNumbers {
  static final int ABSENT = -1;

  /** In a tag, it stands where a key has its length. */
  private static final int OF_SCHEMA = 0xFFFF;

  private static final int TAG_HIGH = Long.BYTES;
  private static final int TAG_PARTITION = TAG_HIGH + Integer.BYTES;
  private static final int TAG_LENGTH = TAG_PARTITION + Integer.BYTES;

  // A region's state, together so that a part reads one cache line.
  private static final int NUMBERING_AND_COUNT = 0;
  private static final int STAMPED_AT = 1;
  private static final int PREFIX_COUNT = 2;
  private static final int PREFIX_TABLE_AND_CHECKSUM = 3;
  private static final int USE_WORDS = 4;

  private final RegionTree tree;
  private final NumberCaches caches;

  private volatile long version;

  // By region.
  private volatile int[] stamps = {};

  /** The count is zero while the numbers are in doubt. */
  private long[] uses = {};

  KeyNumbers(NodeContext context, RegionTree tree, LongSupplier limitBytes) {
    this.tree = tree;
    caches = new NumberCaches(context, tree, this::isCurrent, limitBytes);
  }

  NumberCaches caches() {
    return caches;
  }

  /** It rises whenever a region's numbers end. */
  long version() {
    return version;
  }

  /** Whether numbers that were looked up after noting a version still hold. */
  boolean isUnchangedSince(int region, long notedVersion) {
    return uses[USE_WORDS * region + STAMPED_AT] <= notedVersion;
  }

  /** By region. Take it after noting the {@link #version}, and do not change it. */
  int[] stamps() {
    return stamps;
  }

  /** Adds the search for a schema's number in a region. */
  static int searchSchema(int region, long low, long high, Searches searches) {
    return searches.add(inRegion(low, region), high);
  }

  /** What a part must name to use the region's numbers. */
  int numbering(int region) {
    return (int) (uses[USE_WORDS * region + NUMBERING_AND_COUNT] >>> Integer.SIZE);
  }

  /** All of the region's numbers are below this. It is 0 while none may be used. */
  int usableCount(int region) {
    return (int) uses[USE_WORDS * region + NUMBERING_AND_COUNT];
  }

  TablePrefix prefix(int region) {
    long word = uses[USE_WORDS * region + PREFIX_TABLE_AND_CHECKSUM];
    int count = (int) uses[USE_WORDS * region + PREFIX_COUNT];
    return new TablePrefix((int) (word >>> Integer.SIZE), count, (int) word);
  }

  int regions() {
    return stamps.length;
  }

  void resize(int regions) {
    int known = stamps.length;
    int[] more = Arrays.copyOf(stamps, regions);
    Arrays.fill(more, known, regions, 1);
    stamps = more;
    uses = Arrays.copyOf(uses, USE_WORDS * regions);
  }

  /** The region may have another leader or table. Its numbers rest until the next answer. */
  void doubt(int region) {
    use(region, numbering(region), 0);
  }

  void forget(int region) {
    restamp(region, stamps[region]);
  }

  /** A key's entry does not name its region, so a child must not take its parent's stamps. */
  void onSplit(int parent) {
    forget(parent);
    tree.leavesUnder(parent)
        .forEach(child -> restamp(child, Math.max(stamps[parent], stamps[child])));
  }

  static void writeKeyTag(long low, long high, int partition, int length, ByteWriter out) {
    byte[] tags = out.reserve(NumberRequest.TAG_BYTES);
    int tag = out.size();
    Bytes.putLong(tags, tag, low);
    Bytes.putLong(tags, tag + TAG_HIGH, (long) partition << Integer.SIZE | high >>> Integer.SIZE);
    tags[tag + TAG_LENGTH] = (byte) length;
    tags[tag + TAG_LENGTH + 1] = (byte) (length >>> Byte.SIZE);
    out.setSize(tag + NumberRequest.TAG_BYTES);
  }

  static void writeSchemaTag(int region, long low, long high, ByteWriter out) {
    writeKeyTag(inRegion(low, region), high, region, OF_SCHEMA, out);
  }

  /** Takes in answers from the regions' present leaders. */
  void learn(List<NumberAnswer> answers) {
    answers.forEach(this::learn);
    caches.update();
  }

  private void learn(NumberAnswer answer) {
    int region = answer.region();
    NumberRequest request = answer.request();
    if (answer.numbering() != numbering(region) && !request.known().equals(prefix(region))) {
      forget(region);
    }
    if (stamps[region] > NumberCache.STAMP_MAX) {
      return;
    }
    // One leader's answers may come in any order.
    if (answer.table().count() > prefix(region).count()) {
      setPrefix(region, answer.table());
    }
    use(region, answer.numbering(), prefix(region).count());

    byte[] tags = request.tags().array();
    for (int text = 0; text < request.texts(); text++) {
      int tag = request.tags().offset() + NumberRequest.TAG_BYTES * text;
      int length = Bytes.getInt(tags, tag + TAG_LENGTH - Short.BYTES) >>> Short.SIZE;
      boolean ofSchema = length == OF_SCHEMA;
      int keyLength = ofSchema ? 0 : length;
      if (!NumberCache.holds(answer.number(text), keyLength)) {
        // A leader of 0.9.0 may tell such a number. Its text stays spelled out.
        continue;
      }
      caches.add(
          ofSchema,
          Bytes.getLong(tags, tag),
          (long) Bytes.getInt(tags, tag + TAG_HIGH) << Integer.SIZE,
          Bytes.getInt(tags, tag + TAG_PARTITION),
          NumberCache.entry(stamps[region], answer.number(text), keyLength));
    }
  }

  /** Stamps never repeat. A region that has used them all up spells its keys out for good. */
  private void restamp(int region, int after) {
    stamps[region] = Math.min(after, NumberCache.STAMP_MAX) + 1;
    setPrefix(region, TablePrefix.NONE);
    use(region, 0, 0);
    long next = version + 1;
    uses[USE_WORDS * region + STAMPED_AT] = next;
    version = next;
  }

  private void use(int region, int numbering, int count) {
    uses[USE_WORDS * region + NUMBERING_AND_COUNT] = (long) numbering << Integer.SIZE | count;
  }

  private void setPrefix(int region, TablePrefix prefix) {
    uses[USE_WORDS * region + PREFIX_COUNT] = prefix.count();
    uses[USE_WORDS * region + PREFIX_TABLE_AND_CHECKSUM] =
        (long) prefix.table() << Integer.SIZE | Integer.toUnsignedLong(prefix.checksum());
  }

  private boolean isCurrent(int region, long entry) {
    return NumberCache.stamp(entry) == stamps[region];
  }

  private static long inRegion(long low, int region) {
    return low + region * 0x9E37_79B9_7F4A_7C15L;
  }
}
