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
    int shared = 0;
    if (entries.size() == sectionStart) {
      firstName = Slice.of(name);
    } else {
      shared = Arrays.mismatch(lastName, name);
    }
    entries.writeVarInt(shared);
    entries.writeSized(new Slice(name, shared, name.length - shared));
    entries.writeVarInt(offset);
    entries.writeSized(blocks);
    lastName = name;
    if (entries.size() - sectionStart >= SECTION_BYTES) {
      endSection();
    }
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
