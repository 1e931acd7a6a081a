/** Finds that a log has lost what it committed, and goes on from a forced recovery. */
@NullMarked
package io.skerry.log.rollback;

import org.jspecify.annotations.NullMarked;
