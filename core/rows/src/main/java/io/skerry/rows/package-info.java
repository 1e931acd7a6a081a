/**
 * Rows as a gateway parses them. Frames carry them as {@link io.skerry.rows.NumberedRows}, and the
 * log and a write buffer take {@link io.skerry.rows.DeltaRows}.
 *
 * <pre>
 * batch  = version:u8 row*
 * row    = schemaNumber:varint [length:varint schema] body
 * body   = lengths:u32 timestamp:i64 key value*
 * schema = count:varint prefix:text suffix:text*        each metric name is prefix + suffix
 * key    = (name:text value:text)*                      sorted bytewise by name, no empty values
 * text   = length:varint UTF-8
 * </pre>
 *
 * <p>Schemas are numbered from 0 within a batch, and each is defined by the first row that uses it.
 * A row has one value for each name of its schema. See {@link io.skerry.rows.Rows} for the body and
 * {@link io.skerry.rows.Values} for a value. Numbers are little-endian.
 */
@NullMarked
package io.skerry.rows;

import org.jspecify.annotations.NullMarked;
