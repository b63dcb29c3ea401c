/** How sessions end, and how their ephemerals go. */
package io.signalbox.layer.expiry;
