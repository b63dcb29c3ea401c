/** Files that are written once, whole: see {@link BlockFile}. */
package io.signalbox.store.disk;
