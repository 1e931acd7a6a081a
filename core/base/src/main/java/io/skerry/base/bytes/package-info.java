/** Byte ranges, and little-endian and varint access to them. */
@NullMarked
package io.skerry.base.bytes;

import org.jspecify.annotations.NullMarked;
