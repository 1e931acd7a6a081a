/** Parameters and headers that reads and writes share. */
@NullMarked
package io.skerry.api.params;

import org.jspecify.annotations.NullMarked;
