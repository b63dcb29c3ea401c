/** The commands {@code standby} and {@code promote}. */
@NullMarked
package io.signalbox.cli.standby;

import org.jspecify.annotations.NullMarked;
