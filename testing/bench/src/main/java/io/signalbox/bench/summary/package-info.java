/** Reads the files that runs have saved, and says briefly what they show. */
package io.signalbox.bench.summary;
