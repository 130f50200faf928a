// Preloaded into origins. While the file $SLOW_DISK holds a number, each sync first waits that many
// milliseconds, and from 50 on the disk threads' reads wait too. With -1 each sync fails.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kStepMs = 10, kSlowReadsFromMs = 50 };

static int setting(void) {
  int ms = 0;
  FILE* file = fopen(getenv("SLOW_DISK"), "r");
  if (file == NULL) return 0;
  if (fscanf(file, "%d", &ms) != 1) ms = 0;
  fclose(file);
  return ms;
}

// Looks at the setting as it waits, so that a hung disk recovers at once.
static void hold(int least) {
  for (int waited = 0, ms; (ms = setting()) >= least && waited < ms; waited += kStepMs)
    usleep(kStepMs * 1000);
}

int fsync(int descriptor) {
  hold(1);
  if (setting() < 0) {
    errno = EIO;
    return -1;
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}

ssize_t pread(int descriptor, void* to, size_t size, off_t at) {
  if (gettid() != getpid()) hold(kSlowReadsFromMs);
  return ((ssize_t(*)(int, void*, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(descriptor, to, size, at);
}
