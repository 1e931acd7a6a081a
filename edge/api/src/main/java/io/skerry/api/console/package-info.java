/** The operator's console: static pages that call the admin and query endpoints. */
@NullMarked
package io.skerry.api.console;

import org.jspecify.annotations.NullMarked;
