/** Decides which log nodes hold and lead each topic. */
@NullMarked
package io.skerry.controller.topics;

import org.jspecify.annotations.NullMarked;
