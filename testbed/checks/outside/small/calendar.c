// LD_PRELOAD: each process has a calendar of its own, which jumps every 1.7 s: by seconds, hours or decades, either way.
#define _GNU_SOURCE
#include <time.h>
#include <unistd.h>
#include <dlfcn.h>
int clock_gettime(clockid_t id, struct timespec *t) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int r = real(id, t);
  if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) {
    unsigned long h = (t->tv_sec * 1000 + t->tv_nsec / 1000000 + getpid() * 97) / 1700 * 1000003 + getpid();
    h ^= h >> 31; h *= 0x9E3779B97F4A7C15ul; h ^= h >> 29;
    long steps[] = {0, 3, -3, 3600, -3600, 86400 * 400, -86400 * 400, -t->tv_sec + 5, 86400L * 365 * 80};
    t->tv_sec += steps[h % 9];
  }
  return r;
}
