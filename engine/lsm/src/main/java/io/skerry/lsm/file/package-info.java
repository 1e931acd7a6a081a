/**
 * The immutable columnar file: writing, reading and merging.
 *
 * <p>A page holds whole blocks, and ends at the first that passes 16 KiB. The blocks are, in order:
 * each metric's chunks ({@code ColumnWriter}), a long list of metrics ({@code MetricCursor}), time
 * runs ({@code TimeRuns}), keys ({@code StringTableWriter}), and labels with their postings ({@code
 * PostingsWriter}). {@code StoredIndex} ends the file.
 */
@NullMarked
package io.skerry.lsm.file;

import org.jspecify.annotations.NullMarked;
