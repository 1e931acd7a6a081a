/** The life of a region's files: flushes, compactions, checkpoints and deletion. */
@NullMarked
package io.skerry.storage.files;

import org.jspecify.annotations.NullMarked;
