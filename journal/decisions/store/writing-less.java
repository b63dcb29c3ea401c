import io.signalbox.netty.FileDisk;
import io.signalbox.runtime.Disk;
import io.signalbox.store.disk.BlockFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.*;

/** Replaces files of 12 MB as a checkpoint does, at most at args[1] MB a second, beside a log that syncs 36 kB each ms. */
public class Replace {
  static volatile boolean stop;

  public static void main(String[] args) throws Exception {
    FileDisk disk = FileDisk.open(Path.of(args[0]));
    ByteBuffer block = ByteBuffer.allocate(256 << 10);
    new Random(1).nextBytes(block.array());
    List<ByteBuffer> blocks = Collections.nCopies(48, block);
    for (int i = 0; i < 8; i++) BlockFile.write(disk, "partition-" + i, blocks);
    Disk.File log = disk.create("log");
    for (int i = 0; i < 256; i++) log.append(block);
    log.sync();
    List<Long> syncs = new ArrayList<>();
    Thread syncer = Thread.ofPlatform().start(() -> {
      while (!stop) {
        if (log.size() > 60 << 20) log.rewind();
        long began = System.nanoTime();
        log.append(block.slice(0, 36_000));
        log.sync();
        syncs.add(System.nanoTime() - began);
        java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
      }
    });
    long began = System.nanoTime();
    int files = 0;
    while (System.nanoTime() - began < 5e9) {
      BlockFile.write(disk, "partition-" + files++ % 8, blocks);
      Thread.sleep(Math.max(0, (long) (files * 12582.912 / Integer.parseInt(args[1])) - (System.nanoTime() - began) / 1_000_000));
    }
    double rate = files * 12.583e9 / (System.nanoTime() - began);
    stop = true;
    syncer.join();
    Collections.sort(syncs);
    System.out.printf("%.0f MB/s; syncs p50 %.2f p99 %.2f ms%n", rate, syncs.get(syncs.size() / 2) / 1e6, syncs.get(syncs.size() * 99 / 100) / 1e6);
  }
}
