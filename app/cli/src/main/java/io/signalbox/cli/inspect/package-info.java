/** The commands that ask or tell all the servers something, such as the web console's questions. */
@NullMarked
package io.signalbox.cli.inspect;

import org.jspecify.annotations.NullMarked;
