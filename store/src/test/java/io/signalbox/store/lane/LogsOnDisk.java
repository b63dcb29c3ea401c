package io.signalbox.store.lane;

import io.signalbox.fakes.SimulatedDisk;
import io.signalbox.fakes.Simulation;
import io.signalbox.runtime.Loop;
import io.signalbox.store.protocol.StoreTuning;

/** Looks at a lane's log from outside, without disturbing its node or its simulation. */
public final class LogsOnDisk {
  private LogsOnDisk() {}

  public static long lastRound(SimulatedDisk disk, int lane) {
    Loop loop = new Simulation(0).newProcess().newLoop();
    LaneLog log = new LaneLog(lane, disk.copy(), loop, loop, loop, StoreTuning.DEFAULT);
    log.recover(false, _ -> {});
    return log.lastRound();
  }
}
