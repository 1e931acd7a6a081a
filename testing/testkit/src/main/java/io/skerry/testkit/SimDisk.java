package io.skerry.testkit;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import io.skerry.base.env.Marker;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A host's disk.
 *
 * <p>The fault model: at a power loss each write since its file's last sync is kept, lost or torn
 * on its own, and the directory returns to any state it has had since it was last synced. A write
 * past the capacity fails half way. While no process runs, the disk can be wiped or put back to an
 * earlier image. A bit can flip at any time.
 *
 * <p>Reads take time, for each call and for each byte, and the disk serves them one after another.
 */
public final class SimDisk {
  /** What a disk durably held at one moment. */
  public record Image(Map<String, byte[]> files) {}

  /** A cache never syncs its directory, and each state keeps the files deleted since alive. */
  private static final int MOST_DIRECTORY_STATES = 64;

  private final RandomGenerator random;
  private final IdentityHashMap<SimFile, List<Long>> unreadable = new IdentityHashMap<>();
  private TreeMap<String, SimFile> files = new TreeMap<>();

  /** The directory as last synced, then after each change since. */
  private final List<TreeMap<String, SimFile>> directories = new ArrayList<>();

  private long capacityBytes = 1L << 40;
  private long nanosPerRead = 2_000;
  private long readBytesPerSecond = 1_000_000_000;
  private long nanosPerWrite;
  private long reads;
  private long freedBytes;
  private boolean holdsRoom;
  private long heldBytes;

  /** In the machine's memory, so it outlasts a change of the disk but no loss of power. */
  private Slice marker = Slice.EMPTY;

  private Predicate<String> failingRenames = _ -> false;

  /** When the reads begun so far will have ended, by the world's clock. */
  private long freeAtNanos;

  SimDisk(RandomGenerator random) {
    this.random = random;
    settleDirectory();
  }

  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Has {@link Disk#holdRoom} work from now on. At first this is a file system that cannot. */
  public void letHoldRoom() {
    holdsRoom = true;
  }

  /** Sets what reads cost from now on. At first it is what the page cache would take. */
  public void setReadCost(Duration perCall, long bytesPerSecond) {
    nanosPerRead = perCall.toNanos();
    readBytesPerSecond = bytesPerSecond;
  }

  /**
   * Sets what each write and each sync costs from now on. They do not queue, since a job is charged
   * as it runs, and a queue would outlast the fault by minutes.
   */
  public void setWriteCost(Duration perCall) {
    nanosPerWrite = perCall.toNanos();
  }

  /** Fails each rename to one of these names, as a directory with no room does. */
  public void failRenames(Predicate<String> targets) {
    failingRenames = targets;
  }

  /** Fails each read that covers this byte of a file, until the file is deleted. */
  public void makeUnreadable(String name, long position) {
    unreadable.computeIfAbsent(files.get(name), _ -> new ArrayList<>()).add(position);
  }

  /** Ends every {@link #makeUnreadable}, as when the fault was in a cable. */
  public void makeReadable() {
    unreadable.clear();
  }

  /** The number of read calls so far. */
  public long reads() {
    return reads;
  }

  /** What its processes have deleted or cut off so far. */
  public long freedBytes() {
    return freedBytes;
  }

  private void chargeRead(SimProcess process, int bytes) {
    reads++;
    long now = process.worldNanos();
    freeAtNanos =
        Math.max(freeAtNanos, now) + nanosPerRead + bytes * 1_000_000_000L / readBytesPerSecond;
    process.prolongJob(freeAtNanos - now);
  }

  public long usedBytes() {
    long used = heldBytes;
    for (SimFile file : files.values()) {
      used += file.size();
    }
    return used;
  }

  public List<String> fileNames() {
    return List.copyOf(files.keySet());
  }

  public List<String> filesThatHold(String text) {
    return files.entrySet().stream()
        .filter(file -> textOf(file.getValue()).contains(text))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String textOf(SimFile file) {
    return new String(file.content(), 0, file.size(), StandardCharsets.ISO_8859_1);
  }

  public Image image() {
    Map<String, byte[]> content = new TreeMap<>();
    directories.getFirst().forEach((name, file) -> content.put(name, file.durableCopy()));
    return new Image(content);
  }

  public void restore(Image image) {
    heldBytes = 0;
    files = new TreeMap<>();
    image.files.forEach((name, content) -> files.put(name, new SimFile(content)));
    settleDirectory();
  }

  public void wipe() {
    restore(new Image(Map.of()));
  }

  /** Deletes a file behind its process's back. */
  public void lose(String name) {
    files.remove(name);
    noteDirectory();
  }

  /** Puts a file back to how it was when only so many of its bytes had been written. */
  public void cutShort(String name, int size) {
    SimFile file = files.get(name);
    if (file != null && size < file.size()) {
      file.truncate(size);
    }
  }

  /** Gives a file the content of another, as an earlier file of its name would have had. */
  public void replace(String name, String by) {
    SimFile other = Objects.requireNonNull(files.get(by));
    files.put(name, new SimFile(Arrays.copyOf(other.content(), other.size())));
    noteDirectory();
  }

  /** Flips one bit of a random file. */
  public void corrupt() {
    if (!files.isEmpty()) {
      corrupt(fileNames().get(random.nextInt(files.size())));
    }
  }

  /** Flips one bit of a file, before any run of zeros that pads its end. */
  public void corrupt(String name) {
    SimFile file = files.get(name);
    if (file == null) {
      return;
    }
    int used = file.size();
    while (used > 0 && file.content()[used - 1] == 0) {
      used--;
    }
    if (used > 0) {
      file.flipBit(random.nextInt(used), random.nextInt(8));
    }
  }

  /** Flips a bit wherever a file holds these bytes, and says in how many places. */
  public int corruptEvery(byte[] bytes) {
    return atEvery(bytes, (file, position) -> file.flipBit(position, 0));
  }

  /** The same for synced bytes, but on the device alone. The page cache keeps them sound. */
  public int corruptEveryBelowTheCache(byte[] bytes) {
    return atEvery(bytes, SimFile::flipDurableBit);
  }

  private int atEvery(byte[] bytes, ObjIntConsumer<SimFile> damage) {
    int places = 0;
    for (SimFile file : files.values()) {
      for (int at = 0; at + bytes.length <= file.size(); at++) {
        if (Arrays.equals(file.content(), at, at + bytes.length, bytes, 0, bytes.length)) {
          damage.accept(file, at + bytes.length - 1);
          places++;
        }
      }
    }
    return places;
  }

  void losePower() {
    marker = Slice.EMPTY;
    files = directories.get(random.nextInt(directories.size()));
    files.values().forEach(file -> file.losePower(random));
    settleDirectory();
  }

  private void settleDirectory() {
    directories.clear();
    noteDirectory();
  }

  private void noteDirectory() {
    if (directories.size() == MOST_DIRECTORY_STATES) {
      directories.remove(random.nextInt(1, directories.size()));
    }
    directories.add(new TreeMap<>(files));
  }

  Disk openFor(SimProcess process) {
    return new Mount(process);
  }

  private final class Mount implements Disk {
    private final SimProcess process;

    Mount(SimProcess process) {
      this.process = process;
    }

    @Override
    public DiskFile open(String name) {
      process.beforeBlockingCall();
      SimFile file = files.get(name);
      if (file == null) {
        file = new SimFile();
        files.put(name, file);
        noteDirectory();
      }
      return new Handle(process, file, true);
    }

    @Override
    public DiskFile openUncached(String name) throws IOException {
      process.beforeBlockingCall();
      SimFile file = files.get(name);
      if (file == null) {
        throw new NoSuchFileException(name);
      }
      return new Handle(process, file, false);
    }

    @Override
    public List<String> list() {
      return fileNames();
    }

    @Override
    public void rename(String from, String to) throws IOException {
      process.beforeBlockingCall();
      if (failingRenames.test(to)) {
        throw new IOException("No space left on device");
      }
      SimFile file = files.remove(from);
      if (file == null) {
        throw new NoSuchFileException(from);
      }
      files.put(to, file);
      noteDirectory();
    }

    @Override
    public void delete(String name) {
      process.beforeBlockingCall();
      SimFile file = files.remove(name);
      if (file != null) {
        freedBytes += file.size();
        noteDirectory();
      }
    }

    @Override
    public void syncDirectory() {
      process.beforeBlockingCall();
      settleDirectory();
    }

    @Override
    public long freeBytes() {
      return Math.max(0, capacityBytes - usedBytes());
    }

    @Override
    public void holdRoom(long bytes) {
      process.beforeBlockingCall();
      heldBytes = 0;
      heldBytes = holdsRoom ? Math.min(bytes, freeBytes()) : 0;
    }

    @Override
    public Marker takeMarker() {
      process.beforeBlockingCall();
      return new Marker() {
        @Override
        public Slice content() {
          return marker;
        }

        @Override
        public void write(Slice content) {
          if (process.alive()) {
            marker = Slice.of(content.toArray());
          }
        }
      };
    }
  }

  private final class Handle implements DiskFile {
    private final SimProcess process;
    private final SimFile file;
    private final boolean cached;
    private boolean closed;

    Handle(SimProcess process, SimFile file, boolean cached) {
      this.cached = cached;
      this.process = process;
      this.file = file;
    }

    private void enter() throws IOException {
      process.beforeBlockingCall();
      if (closed) {
        throw new ClosedChannelException();
      }
    }

    @Override
    public long size() throws IOException {
      enter();
      return file.size();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) throws IOException {
      enter();
      chargeRead(process, length);
      if (position + length > file.size()) {
        throw new EOFException();
      }
      for (long bad : unreadable.getOrDefault(file, List.of())) {
        if (bad >= position && bad < position + length) {
          throw new IOException("Input/output error");
        }
      }
      System.arraycopy(
          cached ? file.content() : file.uncachedContent(), (int) position, into, offset, length);
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) throws IOException {
      enter();
      process.addToJob(nanosPerWrite);
      long limit = file.size() + Math.max(0, capacityBytes - usedBytes());
      int fits = Math.clamp(limit - position, 0, length);
      if (fits > 0) {
        file.write((int) position, Arrays.copyOfRange(from, offset, offset + fits));
      }
      if (fits < length) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      enter();
      freedBytes += Math.max(0, file.size() - size);
      file.truncate((int) size);
    }

    @Override
    public void sync() throws IOException {
      enter();
      process.addToJob(nanosPerWrite);
      file.sync();
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
