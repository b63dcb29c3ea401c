package io.signalbox.contract;

/**
 * How quick the hardware of one of a store's nodes is just now, for a store that can tell.
 *
 * @param syncMicros how long its disk has lately taken to sync
 * @param answerMicros how long it took to answer a question of the asker's that needs no disk
 * @param roundTripMicros from it to a majority of the voters, or zero if it does not know
 */
public record NodeSpeed(String address, long syncMicros, long answerMicros, long roundTripMicros) {}
