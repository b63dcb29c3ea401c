// The kernel's price for a request and its reply on one of many quiet loopback connections.
//   cc -O2 the-floor-of-a-socket.c -o floor && ./floor [edge] [reno] [batch] [multishot] [awake] [few] [CORE,CORE]
// A client and a server have one thread each. Requests come evenly, each on a random connection, and
// are answered after 10 ms. It prints each side's microseconds and TCP segments for a request.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/io_uring.h>
#include <linux/tcp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { RATE = 40000, BYTES = 120, QUEUE = 1 << 16, RING = 4096, SECONDS = 5, SKIPPED = 2 };
static int count = 5000, edge, reno, batch, multishot, awake, fds[5000], ring, queued;
static struct io_uring_params params;
static struct io_uring_sqe *entries;
static struct io_uring_buf_ring *buffers;
static char *rings, bytes[1 << 16], pool[RING][512];
static struct { long due; int fd; } waiting[QUEUE];
static unsigned head, tail;
#define AT(offset) ((_Atomic unsigned *)(rings + params.offset))

static long clock_nanos(int id) { struct timespec t; clock_gettime(id, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static long now(void) { return clock_nanos(CLOCK_MONOTONIC); }
static long must(long result) { if (result < 0) perror("failed"), exit(1); return result; }
static void submit(void) { must(syscall(SYS_io_uring_enter, ring, queued, 0, IORING_ENTER_GETEVENTS, 0, 0)); queued = 0; }

static void push(struct io_uring_sqe entry) {
  entries[*AT(sq_off.tail) % RING] = entry;
  ++*AT(sq_off.tail);
  if (++queued == RING) submit();
}

static void arm(int fd) {
  push((struct io_uring_sqe){.opcode = IORING_OP_RECV, .fd = fd, .user_data = fd, .flags = IOSQE_BUFFER_SELECT, .ioprio = IORING_RECV_MULTISHOT});
}

static void offer(int id) {
  struct io_uring_buf *buffer = &buffers->bufs[buffers->tail % RING];
  buffer->addr = (long)pool[id], buffer->len = sizeof pool[id], buffer->bid = id;
  __atomic_add_fetch(&buffers->tail, 1, __ATOMIC_RELEASE);
}

static void open_ring(void) {
  params.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
  ring = must(syscall(SYS_io_uring_setup, RING, &params));
  rings = mmap(0, params.sq_off.array + 4 * RING, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  entries = mmap(0, RING * sizeof *entries, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  for (int i = 0; i < RING; i++) AT(sq_off.array)[i] = i;
  buffers = mmap(0, 16 * RING, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct io_uring_buf_reg group = {.ring_addr = (long)buffers, .ring_entries = RING};
  must(syscall(SYS_io_uring_register, ring, IORING_REGISTER_PBUF_RING, &group, 1));
  for (int i = 0; i < RING; i++) offer(i);
}

static void say(int fd) {
  if (batch) push((struct io_uring_sqe){.opcode = IORING_OP_SEND, .fd = fd, .addr = (long)bytes, .len = BYTES, .flags = IOSQE_CQE_SKIP_SUCCESS});
  else send(fd, bytes, BYTES, MSG_DONTWAIT | MSG_NOSIGNAL);
}

static void heard(int fd, int length, long time) {
  for (; length >= BYTES; length -= BYTES) waiting[tail % QUEUE].due = time + 10000000, waiting[tail++ % QUEUE].fd = fd;
}

static long segments(void) {
  long sum = 0;
  struct tcp_info info;
  for (int i = 0; i < count; i++) getsockopt(fds[i], IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}), sum += info.tcpi_segs_out;
  return sum;
}

static int new_socket(void) {
  int fd = must(socket(AF_INET, SOCK_STREAM, 0));
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  if (reno) must(setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "reno", 4));
  return fd;
}

int main(int, char **word) {
  int cores[2] = {-1, -1};
  while (*++word) {
    sscanf(*word, "%d,%d", &cores[0], &cores[1]);
    edge |= !strcmp(*word, "edge"), reno |= !strcmp(*word, "reno"), batch |= !strcmp(*word, "batch");
    multishot |= !strcmp(*word, "multishot"), awake |= !strcmp(*word, "awake");
    if (!strcmp(*word, "few")) count = 200;
  }
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){6000, 6000});
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int listener = new_socket();
  must(bind(listener, (void *)&address, sizeof address)), listen(listener, 4096);
  getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
  int serves = fork() != 0, set = epoll_create1(0);
  if (cores[serves] >= 0) sched_setaffinity(0, sizeof(long), (void *)&(long){1L << cores[serves]});
  if (batch || multishot) open_ring();
  for (int i = 0; i < count; i++) {
    if (serves) fds[i] = must(accept(listener, 0, 0));
    else must(connect(fds[i] = new_socket(), (void *)&address, sizeof address));
    if (multishot) arm(fds[i]);
    else epoll_ctl(set, EPOLL_CTL_ADD, fds[i], &(struct epoll_event){EPOLLIN | (edge ? EPOLLET : 0), {.fd = fds[i]}});
  }
  long start = now(), sent = 0, cpu = 0, before = 0;
  for (long time; (time = now()) - start < (SKIPPED + SECONDS) * 1000000000L;) {
    if (!cpu && time - start > SKIPPED * 1000000000L) before = segments(), cpu = clock_nanos(CLOCK_PROCESS_CPUTIME_ID);
    if (multishot) {
      // One call does only a part of the work that the kernel has put off.
      while (submit(), *AT(cq_off.head) != *AT(cq_off.tail))
        for (; *AT(cq_off.head) != *AT(cq_off.tail); ++*AT(cq_off.head)) {
          struct io_uring_cqe *done = (struct io_uring_cqe *)(rings + params.cq_off.cqes) + *AT(cq_off.head) % params.cq_entries;
          if (done->flags & IORING_CQE_F_BUFFER) heard(done->user_data, done->res, time), offer(done->flags >> IORING_CQE_BUFFER_SHIFT);
          if (done->user_data && done->res && !(done->flags & IORING_CQE_F_MORE)) arm(done->user_data);
        }
    } else {
      static struct epoll_event events[RING];
      for (int i = 0, ready = epoll_wait(set, events, RING, awake && !serves); i < ready; i++)
        heard(events[i].data.fd, recv(events[i].data.fd, bytes, sizeof bytes, MSG_DONTWAIT), time);
    }
    if (serves) while (head != tail && waiting[head % QUEUE].due <= time) say(waiting[head++ % QUEUE].fd);
    else for (; sent < (time - start) * RATE / 1000000000; sent++) say(fds[random() % count]);
    if (queued) submit();
    long next = time + (serves ? 2000000 : awake ? 0 : 500000);
    if (next > time) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){next / 1000000000, next % 1000000000}, 0);
  }
  cpu = clock_nanos(CLOCK_PROCESS_CPUTIME_ID) - cpu;
  double each = (segments() - before) / (double)(RATE * SECONDS);
  if (serves) wait(0);
  printf("%s %.1f us, %.2f segments%s", serves ? "server" : "client", cpu / 1e3 / (RATE * SECONDS), each, serves ? "\n" : "; ");
}
