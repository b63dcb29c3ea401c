/**
 * A second cluster that is kept up to date from the primary's stream of changes. {@link Standby}
 * gives it a base and keeps its cursor, a {@link Follower} fetches the changes, and its {@link
 * Replica} applies them. A {@link Promotion} makes it serve.
 * journal/decisions/recovery/a-standby.md says why that is safe.
 *
 * <p>Only commands use this package, and its methods block their thread.
 */
@NullMarked
package io.signalbox.data.standby;

import org.jspecify.annotations.NullMarked;
