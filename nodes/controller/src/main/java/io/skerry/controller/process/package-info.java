/** What a controller has whether it is active or stands by: its settings, time and link. */
@NullMarked
package io.skerry.controller.process;

import org.jspecify.annotations.NullMarked;
