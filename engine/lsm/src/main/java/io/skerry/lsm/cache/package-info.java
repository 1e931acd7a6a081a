/** Bounded copies of file contents, in memory and on the local disk. */
@NullMarked
package io.skerry.lsm.cache;

import org.jspecify.annotations.NullMarked;
