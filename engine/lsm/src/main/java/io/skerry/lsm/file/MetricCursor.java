package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.file.StoredIndex.Section;
import java.util.Collections;
import java.util.List;

/**
 * Walks forward over a file's metrics, in ascending order of their names' bytes. A short list is in
 * the index, decoded. A long one is in sections in the pages, so that opening a file with millions
 * of metrics costs little, and finding one of them mostly costs a page.
 *
 * <pre>
 * section = (shared:varint rest:sized offset:varint blocks:sized)*
 * </pre>
 *
 * <p>A name is the first {@code shared} bytes of the one before it in the section, and the rest.
 */
sealed interface MetricCursor {
  /** Starts before the first metric. */
  static MetricCursor of(FileIndex index, PageSource pages) {
    return index.sections().isEmpty()
        ? new InIndex(index.metrics())
        : new InPages(index, new PageReader(index, pages));
  }

  /** Moves to the next metric, or returns false at the end. */
  boolean next();

  /** Moves to a metric, if the file has it. Successive calls must ask for ascending names. */
  boolean find(Slice name);

  /** Valid until the cursor moves. */
  Slice name();

  Blocks blocks();

  /** The cursor over a short list. */
  final class InIndex implements MetricCursor {
    private final List<FileIndex.Metric> metrics;
    private int at = -1;

    private InIndex(List<FileIndex.Metric> metrics) {
      this.metrics = metrics;
    }

    @Override
    public boolean next() {
      return ++at < metrics.size();
    }

    @Override
    public boolean find(Slice name) {
      at =
          Collections.binarySearch(
              metrics, new FileIndex.Metric(name, Blocks.NONE), FileIndex.Metric.BY_NAME);
      return at >= 0;
    }

    @Override
    public Slice name() {
      return metrics.get(at).name();
    }

    @Override
    public Blocks blocks() {
      return metrics.get(at).blocks();
    }
  }

  /** The cursor over a long list. */
  final class InPages implements MetricCursor {
    private final FileIndex index;
    private final PageReader pages;
    private final ByteReader in = new ByteReader(Slice.EMPTY);
    private final ByteWriter name = new ByteWriter();
    private int section = -1;
    private int offset;
    private Slice directory = Slice.EMPTY;

    private InPages(FileIndex index, PageReader pages) {
      this.index = index;
      this.pages = pages;
    }

    @Override
    public boolean next() {
      if (!in.hasRemaining()) {
        if (section + 1 == index.sections().size()) {
          return false;
        }
        enter(section + 1);
      }
      int shared = in.readVarInt();
      if (shared < 0 || shared > name.size()) {
        throw new MalformedException("a metric shares more than the name before it");
      }
      name.setSize(shared);
      name.write(in.readSized());
      offset = in.readVarInt();
      directory = in.readSized();
      return true;
    }

    private void enter(int number) {
      section = number;
      pages.bytesAt(index.sections().get(number).offset(), in);
      int length = index.sections().get(number).length();
      in.reset(in.array(), in.skip(length), length);
      name.reset();
    }

    @Override
    public boolean find(Slice wanted) {
      int found =
          Collections.binarySearch(index.sections(), new Section(wanted, 0, 0), this::compare);
      int holder = found >= 0 ? found : -found - 2;
      if (holder > section) {
        enter(holder);
        next();
      }
      while (in.hasRemaining() && Slice.compare(name(), wanted) < 0) {
        next();
      }
      return section >= 0 && name().equals(wanted);
    }

    /** Reads the listed section's first name if what the index keeps of it does not decide. */
    private int compare(Section listed, Section wanted) {
      int order = Slice.compare(listed.firstName(), FileIndex.startOf(wanted.firstName()));
      if (order != 0 || listed.firstName().length() < FileIndex.SECTION_NAME_BYTES) {
        return order;
      }
      ByteReader first = new ByteReader(Slice.EMPTY);
      pages.bytesAt(listed.offset(), first);
      first.readVarInt();
      return Slice.compare(first.readSized(), wanted.firstName());
    }

    @Override
    public Slice name() {
      return name.slice();
    }

    @Override
    public Blocks blocks() {
      return index.checked(directory, offset);
    }
  }
}
