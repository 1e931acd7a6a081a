/** Readers of what only earlier releases of a storage node wrote. */
@NullMarked
package io.skerry.storage.migration;

import org.jspecify.annotations.NullMarked;
