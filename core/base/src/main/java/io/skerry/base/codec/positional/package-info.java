/** The coding of the stored formats of 0.1.0 to 0.3.0: components in order, with no numbers. */
@NullMarked
package io.skerry.base.codec.positional;

import org.jspecify.annotations.NullMarked;
