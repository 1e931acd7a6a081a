/**
 * A region's content in memory: its write buffers, its resend marks, and the snapshots that readers
 * hold.
 */
@NullMarked
package io.skerry.storage.data;

import org.jspecify.annotations.NullMarked;
