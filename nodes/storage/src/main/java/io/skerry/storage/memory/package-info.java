/** The policy that shares write memory between regions: which to flush, and which to slow. */
@NullMarked
package io.skerry.storage.memory;

import org.jspecify.annotations.NullMarked;
