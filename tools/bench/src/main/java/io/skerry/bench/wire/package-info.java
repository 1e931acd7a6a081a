/** Request bodies, and the connection that sends them. */
@NullMarked
package io.skerry.bench.wire;

import org.jspecify.annotations.NullMarked;
