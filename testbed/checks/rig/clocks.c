// LD_PRELOAD, for x86-64: this process's monotonic clocks are behind by the nanoseconds in the file that LOST_TIME names,
// and its calendar is ahead by the seconds in CALENDAR_AHEAD.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long none, ahead;
static volatile long *lost = &none;

static long call(long n, long a, long b, long c, long d, long e, long f) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
    __asm__ volatile("syscall" : "+a"(n) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9) : "rcx", "r11", "memory");
    return n;
}

static void shift(struct timespec *t, long by) {
    long ns = t->tv_sec * 1000000000 + t->tv_nsec + by;
    *t = (struct timespec){ns / 1000000000, ns % 1000000000};
}

static int read_clock(clockid_t id, struct timespec *t) {
    long before, result;
    do {
        before = *lost;
        result = call(SYS_clock_gettime, id, (long)t, 0, 0, 0, 0);
    } while (before != *lost);
    if (!result && (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_RAW || id == CLOCK_BOOTTIME)) shift(t, -before);
    if (!result && id == CLOCK_REALTIME) t->tv_sec += ahead;
    return result;
}

// A futex's deadline is on the kernel's clock.
long syscall(long n, ...) {
    long a[6];
    va_list list;
    va_start(list, n);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (n == SYS_futex && (a[1] & 0x17f) == FUTEX_WAIT_BITSET && a[3]) {
        deadline = *(struct timespec *)a[3];
        if (deadline.tv_sec < 1L << 32) shift(&deadline, *lost);
        a[3] = (long)&deadline;
    }
    long result = call(n, a[0], a[1], a[2], a[3], a[4], a[5]);
    if (result >= 0 || result < -4095) return result;
    errno = -result;
    return -1;
}

// poletop calls the vDSO directly, where faketime does not see it. So this process's own copy of that is redirected.
__attribute__((constructor)) static void begin(void) {
    char *file = getenv("LOST_TIME"), *seconds = getenv("CALENDAR_AHEAD");
    if (!file && !seconds) return;
    if (file) lost = mmap(0, sizeof *lost, PROT_READ, MAP_SHARED, open(file, O_RDONLY | O_CLOEXEC), 0);
    if (seconds) ahead = atol(seconds);
    char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    if (entry[0] == '\xe9') entry += 5 + *(int *)(entry + 1);
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *to = read_clock;
    memcpy(jump + 2, &to, sizeof to);
    int memory = open("/proc/self/mem", O_RDWR);
    if (pwrite(memory, jump, sizeof jump, (long)entry) != sizeof jump) abort();
    close(memory);
}
