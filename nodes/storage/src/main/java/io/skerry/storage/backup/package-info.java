/** Copies a cluster's flushed state between object stores. Every call blocks. */
@NullMarked
package io.skerry.storage.backup;

import org.jspecify.annotations.NullMarked;
