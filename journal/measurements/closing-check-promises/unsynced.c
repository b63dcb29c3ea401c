// Preloaded into a store node. Before each write below $UNSYNCED_ROOT it saves what the file held
// there, in $UNSYNCED_UNDO/INODE, and a sync forgets that. After a kill -9, tear.py puts some back.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int undo_file(int fd, char *undo) {
  char link[64], path[PATH_MAX] = "";
  const char *root = getenv("UNSYNCED_ROOT");
  struct stat status;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (!root || readlink(link, path, sizeof path - 1) < 0 || strncmp(path, root, strlen(root))) return 0;
  if (fstat(fd, &status) || !S_ISREG(status.st_mode)) return 0;
  return sprintf(undo, "%s/%lu", getenv("UNSYNCED_UNDO"), status.st_ino);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  char undo[PATH_MAX];
  void *old;
  if (count % 512 == 0 && undo_file(fd, undo) && !posix_memalign(&old, 4096, count)) {
    memset(old, 0, count);
    if (pread(fd, old, count, offset) < 0) abort();
    int64_t place[] = {offset, count};
    struct iovec parts[] = {{place, sizeof place}, {old, count}};
    int out = open(undo, O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (writev(out, parts, 2) < 0) abort();
    close(out);
    free(old);
  }
  return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

static int sync_file(long call, int fd) {
  char undo[PATH_MAX];
  if (!undo_file(fd, undo)) return syscall(call, fd);
  usleep(3000); // So that most kills meet a sync.
  int result = syscall(call, fd);
  if (!result) unlink(undo);
  return result;
}

int fdatasync(int fd) { return sync_file(SYS_fdatasync, fd); }
int fsync(int fd) { return sync_file(SYS_fsync, fd); }
