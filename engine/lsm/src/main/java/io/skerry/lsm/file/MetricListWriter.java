package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes what {@link MetricCursor} reads. It keeps both forms of the list until it is too long for
 * the index.
 */
final class MetricListWriter {
  /** The most that the list may take in the heap when it is in the index, without its blocks. */
  private static final int IN_INDEX_BYTES_MAX = 512 << 10;

  private static final int SECTION_BYTES = 8 << 10;

  /** A section is this many times as long as what the index needs of the next one's first name. */
  private static final int PER_INDEX_BYTE = 32;

  private final List<StoredIndex.Metric> inIndex = new ArrayList<>();
  private long inIndexBytes;

  /** With offsets into {@link #entries}. */
  private final List<StoredIndex.Section> sections = new ArrayList<>();

  private final ByteWriter entries = new ByteWriter();
  private int sectionStart;
  private Slice firstName = Slice.EMPTY;
  private byte[] lastName = new byte[0];

  /** Adds the metric whose blocks start at this offset. Names come in ascending order. */
  void add(byte[] name, int offset, Slice blocks) {
    inIndexBytes += FileIndex.HEAP_PER_METRIC + name.length;
    if (inIndexBytes <= IN_INDEX_BYTES_MAX) {
      inIndex.add(new StoredIndex.Metric(Slice.of(name), blocks));
    }
    int shared = Arrays.mismatch(lastName, name);
    int distinctBytes = shared + 1;
    if (entries.size() - sectionStart >= Math.max(SECTION_BYTES, PER_INDEX_BYTE * distinctBytes)) {
      endSection();
    }
    if (entries.size() == sectionStart) {
      firstName = new Slice(name, 0, distinctBytes);
      shared = 0;
    }
    entries.writeVarInt(shared);
    entries.writeSized(new Slice(name, shared, name.length - shared));
    entries.writeVarInt(offset);
    entries.writeSized(blocks);
    lastName = name;
  }

  private void endSection() {
    if (entries.size() > sectionStart) {
      sections.add(new StoredIndex.Section(firstName, sectionStart, entries.size() - sectionStart));
      sectionStart = entries.size();
    }
  }

  int bytes() {
    return entries.size();
  }

  /** The list for the index, or none if it is too long. */
  List<StoredIndex.Metric> inIndex() {
    return inIndexBytes <= IN_INDEX_BYTES_MAX ? inIndex : List.of();
  }

  /** Adds the list to the pages, unless it is in the index. */
  List<StoredIndex.Section> write(PageWriter pages) {
    if (inIndexBytes <= IN_INDEX_BYTES_MAX) {
      return List.of();
    }
    endSection();
    List<StoredIndex.Section> written = new ArrayList<>();
    for (StoredIndex.Section section : sections) {
      int offset = pages.add(new Slice(entries.array(), section.offset(), section.length()));
      written.add(new StoredIndex.Section(section.firstName(), offset, section.length()));
    }
    return written;
  }
}
