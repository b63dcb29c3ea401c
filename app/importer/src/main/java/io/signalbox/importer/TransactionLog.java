package io.signalbox.importer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.zookeeper.server.TxnLogEntry;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.jspecify.annotations.Nullable;

/** Reads a ZooKeeper server's log from file to file, and goes on whenever more has been written. */
final class TransactionLog implements Closeable {
  private final DataFiles files;
  private final boolean mayBeDamaged;

  /** Null until there is a file. */
  private @Nullable LogFile file;

  /** The zxid in the name of the file that is being read. */
  private long fileZxid;

  private long lastZxid;
  private boolean truncated;

  /** One that begins with the first transaction after the zxid. */
  TransactionLog(DataFiles files, long afterZxid, boolean mayBeDamaged) throws IOException {
    this.files = files;
    this.mayBeDamaged = mayBeDamaged;
    this.lastZxid = afterZxid;
    this.fileZxid = Objects.requireNonNullElse(files.logs().floorKey(afterZxid + 1), 0L) - 1;
  }

  /** The next transaction, or nothing for now. */
  Optional<TxnLogEntry> next() throws IOException {
    for (Optional<byte[]> record; (record = nextRecord()).isPresent(); ) {
      TxnLogEntry entry = SerializeUtils.deserializeTxn(record.get());
      if (entry.getHeader().getZxid() > lastZxid) {
        lastZxid = entry.getHeader().getZxid();
        return Optional.of(entry);
      }
    }
    return Optional.empty();
  }

  /** Whether some of what was read may since have been taken out of the log. */
  boolean wasTruncated() throws IOException {
    return truncated || (file != null && file.wasTruncated());
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private Optional<byte[]> nextRecord() throws IOException {
    Optional<byte[]> record = fromThisFile();
    while (record.isEmpty()) {
      Map.Entry<Long, Path> later = files.logs().higherEntry(fileZxid);
      if (later == null) {
        break;
      }
      // ZooKeeper finishes a file before it begins the next, but perhaps after the last look.
      record = fromThisFile();
      if (record.isEmpty()) {
        truncated = wasTruncated();
        close();
        fileZxid = later.getKey();
        file = new LogFile(later.getValue(), mayBeDamaged);
        record = file.next();
      }
    }
    return record;
  }

  private Optional<byte[]> fromThisFile() throws IOException {
    return file == null ? Optional.empty() : file.next();
  }
}
