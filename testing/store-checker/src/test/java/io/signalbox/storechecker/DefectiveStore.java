package io.signalbox.storechecker;

import io.signalbox.contract.ForwardingStore;
import io.signalbox.contract.Store;

/** A sound store in which to plant one defect, by overriding one method. */
class DefectiveStore extends ForwardingStore {
  final Store sound;
  private int chances;

  DefectiveStore(Store sound) {
    super(sound);
    this.sound = sound;
  }

  /** True for one chance in a hundred, so that a defect is as rare as a real one might be. */
  boolean strikes() {
    return ++chances % 100 == 0;
  }
}
