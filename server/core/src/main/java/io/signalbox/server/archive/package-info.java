/** Reads the stream of changes. Start at {@link StreamReader}. */
@NullMarked
package io.signalbox.server.archive;

import org.jspecify.annotations.NullMarked;
