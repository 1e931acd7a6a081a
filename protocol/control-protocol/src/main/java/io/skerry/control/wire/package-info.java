/** The messages between nodes and controllers, and the delta streams that they carry. */
@NullMarked
package io.skerry.control.wire;

import org.jspecify.annotations.NullMarked;
