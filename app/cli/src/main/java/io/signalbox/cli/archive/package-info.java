/** What the commands that use an archive share: its directory, and times as people type them. */
@NullMarked
package io.signalbox.cli.archive;

import org.jspecify.annotations.NullMarked;
