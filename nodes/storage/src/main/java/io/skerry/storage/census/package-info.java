/** Tells gateways which series are new. It reads regions as a query does, off the write path. */
@NullMarked
package io.skerry.storage.census;

import org.jspecify.annotations.NullMarked;
