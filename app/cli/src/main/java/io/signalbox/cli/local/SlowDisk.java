package io.signalbox.cli.local;

import io.signalbox.runtime.Disk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** A disk on which every call that makes something durable can be made to take longer. */
record SlowDisk(Disk disk, Supplier<Duration> syncDelay) implements Disk {
  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public File open(String name) {
    return new SlowFile(disk.open(name), this);
  }

  @Override
  public File create(String name) {
    return new SlowFile(disk.create(name), this);
  }

  @Override
  public void rename(String from, String to) {
    await();
    disk.rename(from, to);
  }

  @Override
  public void exchange(String from, String to) {
    await();
    disk.exchange(from, to);
  }

  @Override
  public void delete(String name) {
    await();
    disk.delete(name);
  }

  @Override
  public void note(long number) {
    disk.note(number);
  }

  @Override
  public void clearNote() {
    disk.clearNote();
  }

  @Override
  public long lastNote() {
    return disk.lastNote();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }

  /** Comes before the call, so that a node that is killed meanwhile has not made it. */
  private void await() {
    long endNanos = System.nanoTime() + syncDelay.get().toNanos();
    for (long left; (left = endNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  private record SlowFile(File file, SlowDisk disk) implements File {
    @Override
    public long size() {
      return file.size();
    }

    @Override
    public ByteBuffer read(long offset, int length) {
      return file.read(offset, length);
    }

    @Override
    public void append(ByteBuffer... parts) {
      file.append(parts);
    }

    @Override
    public void truncate(long size) {
      disk.await();
      file.truncate(size);
    }

    @Override
    public void rewind() {
      file.rewind();
    }

    @Override
    public void sync() {
      disk.await();
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
