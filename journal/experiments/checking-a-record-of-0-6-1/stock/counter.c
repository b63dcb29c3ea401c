// See fleet.py.
#define THREADED
#include <zookeeper/zookeeper.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
struct S { int armed, version, rc; char k[16]; sem_t done; };
static void fired(zhandle_t *z, int type, int state, const char *p, void *c) { if (type != ZOO_SESSION_EVENT) { ((struct S *)c)->armed = -1; puts("EVENT"); } }
static void got(int rc, const char *v, int n, const struct Stat *st, const void *c) {
  struct S *s = (void *)c;
  if (!(s->rc = rc)) { if (s->armed >= 0 && st->version > s->armed) printf("WRONG no event for %s %d %d\n", s->k, s->armed, st->version); s->armed = s->version = st->version; }
  sem_post(&s->done);
}
static void *session(void *at) {
  long i = (long)at; struct S s; struct Stat st; sprintf(s.k, "/s/k%ld", i % 4); sem_init(&s.done, 0, 0);
  for (;;) {
    zhandle_t *z = zookeeper_init(getenv("CONNECT"), 0, 20000, 0, 0, 0);
    zoo_add_auth(z, "digest", "u:p", 3, 0, 0);
    zoo_create(z, "/s/e/c", "", 0, &ZOO_OPEN_ACL_UNSAFE, 3, 0, 0);
    for (s.armed = -1; usleep(300000 + 170000 * i), !is_unrecoverable(z);) {
      if (zoo_awget(z, s.k, fired, &s, got, &s)) continue;
      sem_wait(&s.done);
      if (s.rc) { printf("ERROR %d\n", s.rc); continue; }
      int rc = zoo_set2(z, s.k, "x", 1, s.version, &st);
      if (!rc) printf("ACK %s %d\n", s.k, st.version); else if (rc != ZBADVERSION) printf("UNKNOWN %s %d\n", s.k, rc);
    }
    puts("EXPIRED"); zookeeper_close(z);
  }
}
int main() { setlinebuf(stdout); zoo_set_debug_level(0); pthread_t t; for (long i = 0; i < 8; i++) pthread_create(&t, 0, session, (void *)i); pause(); }
