/** A leader's write path, from a gateway's frame to a committed and applied log entry. */
@NullMarked
package io.skerry.storage.intake;

import org.jspecify.annotations.NullMarked;
