/**
 * Codes records in the Protocol Buffers wire format, with no generated classes.
 *
 * <p>A record's components are fields 1, 2, 3 and so on, and a sealed interface is a {@code oneof}
 * numbered by its tags. Nested messages use the delimited encoding, a start and an end tag, so one
 * pass writes a message and its byte slices are copied once.
 */
@NullMarked
package io.skerry.base.codec.protobuf;

import org.jspecify.annotations.NullMarked;
