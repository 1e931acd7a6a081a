/** Each topic's members as the object store has them, and where log nodes listen. */
@NullMarked
package io.skerry.log.members;

import org.jspecify.annotations.NullMarked;
