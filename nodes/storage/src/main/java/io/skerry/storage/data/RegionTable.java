package io.skerry.storage.data;

import io.skerry.lsm.FileInfo;
import io.skerry.lsm.SeriesTable;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.storage.services.Services;
import io.skerry.storage.services.StoreLoad;
import io.skerry.write.PartEntry;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The life of a region's table of series on this node: loading it, going back to the manifest's,
 * and keeping the budget told of its size.
 *
 * <p>After a region goes back to its checkpoint it <i>lacks</i> the manifest's table, and can apply
 * nothing. A copy that it had before spares most of the load, or all of it if no text came since.
 */
public final class RegionTable {
  private final Services services;
  private final Supplier<Manifest> manifest;
  private final KeyDictionaryReader numbers;
  private final Set<String> unsoundObjects = ConcurrentHashMap.newKeySet();
  private long definitionBytes;
  private long bytes;

  /** What the table took at the last freeze. Its growth since then fills the live buffer. */
  private long paidBytes;

  private boolean lacking;

  /** While it lacks the manifest's table: the copy that it had before. */
  private StoredTable.@Nullable Prefix former;

  RegionTable(Services services, Supplier<Manifest> manifest) {
    this.services = services;
    this.manifest = manifest;
    numbers = new KeyDictionaryReader(services.hasher());
  }

  KeyDictionaryReader numbers() {
    return numbers;
  }

  /** The one that has the live buffer's keys; null if there is none, or it is not loaded. */
  public @Nullable SeriesTable current() {
    return numbers.table();
  }

  /** Whether the {@link #current} one is the stored one of this id. */
  public boolean hasId(long id) {
    SeriesTable table = current();
    return id != SeriesTable.UNSTORED && table != null && table.id() == id;
  }

  /** Whether the {@link #current} one has all of a file's keys. */
  public boolean describes(FileInfo file) {
    return hasId(file.table());
  }

  /** The one that the next manifest would record. */
  public @Nullable SeriesTable stored() {
    return numbers.storedTable();
  }

  /** The table, if a leader can go on with its numbers. */
  public @Nullable SeriesTable whole() {
    return numbers.wholeTable();
  }

  /** How many texts of the {@link #whole} one did not come from the latest provisional entries. */
  public int statedTexts() {
    return numbers.stated();
  }

  /** What the last entry calls the table's numbers; 0 if it does not use them. */
  public int numbering() {
    return numbers.tableNumbering();
  }

  /** Those of the manifest that were found missing or damaged. Any thread may add to it. */
  public Set<String> unsoundObjects() {
    return unsoundObjects;
  }

  /** Whether the manifest's table is yet to be loaded. Until then nothing can be applied. */
  public boolean isLacking() {
    return lacking;
  }

  /** About what the table that it lacks will take. */
  public long loadedBytes() {
    return manifest.get().table().orElseThrow().heapBytes();
  }

  /** A job for any thread, whose result is for {@link #onLoaded}. */
  public StoreLoad.Job<SeriesTable> loading() {
    StoredTable stored = manifest.get().table().orElseThrow();
    StoredTable.Prefix known = former;
    charge(stored.heapBytes());
    return store -> stored.load(store, services.hasher(), known, unsoundObjects::add);
  }

  /** Does nothing if the region has gone on to another manifest's meanwhile. */
  public void onLoaded(SeriesTable table) {
    Manifest wanted = manifest.get();
    if (lacking && wanted.table().orElseThrow().isCopy(table)) {
      lacking = false;
      former = null;
      numbers.loadTable(table, wanted.table().orElseThrow().state());
      numbers.load(wanted.definitions());
      markPaid();
      chargeNumbers();
    }
  }

  /** Goes on without the manifest's table, and so without the rows that only it could name. */
  public void giveUp() {
    forget();
    numbers.load(manifest.get().definitions());
    chargeNumbers();
  }

  /** What a new table would free, as of the last {@link #measure}. */
  public long bytes() {
    return bytes;
  }

  /** The share of that which came since the last freeze, and so also fills the live buffer. */
  public double unpaidShare() {
    return lacking || bytes <= paidBytes ? 0 : (double) (bytes - paidBytes) / (double) bytes;
  }

  /** Tells the budget of the table's size, which readers' indexes add to. */
  public void measure() {
    if (!lacking) {
      SeriesTable table = stored();
      charge(table != null && table.count() > 0 ? table.heapBytes() : 0);
    }
  }

  /** The memory of the provisional numbers. */
  long definitionBytes() {
    return definitionBytes;
  }

  long paidBytes() {
    return paidBytes;
  }

  /** The next buffer answers only for what the table grows by from now on. */
  void markPaid() {
    SeriesTable table = current();
    paidBytes = table == null ? 0 : table.heapBytes();
  }

  /** For an entry that needs another table. */
  void endBefore(PartEntry part) {
    if (whole() != null) {
      services.metrics().tablesRestarted.increment();
    }
    numbers.endTableBefore(part);
    paidBytes = 0;
    chargeNumbers();
  }

  /** To be called when no buffer is being written. */
  void releaseIfUnstored() {
    numbers.releaseUnstoredTable();
    paidBytes = current() == null ? 0 : paidBytes;
  }

  void chargeNumbers() {
    if (numbers.heapBytes() != definitionBytes) {
      services.memory().addNumbers(numbers.heapBytes() - definitionBytes);
      definitionBytes = numbers.heapBytes();
    }
    measure();
  }

  /** Goes back to the manifest's. */
  void rewind() {
    SeriesTable table = stored();
    StoredTable.Prefix known =
        table == null ? former : new StoredTable.Prefix(table, table.count());
    if (manifest.get().table().isEmpty()) {
      giveUp();
      return;
    }
    forget();
    lacking = true;
    former = known;
    if (known != null) {
      charge(known.table().heapBytes());
      onLoaded(known.table());
    }
  }

  void forget() {
    numbers.clear();
    paidBytes = 0;
    lacking = false;
    former = null;
    chargeNumbers();
  }

  private void charge(long newBytes) {
    services.memory().addTables(newBytes - bytes);
    bytes = newBytes;
  }
}
