/* Preloaded into a node, this makes each sync take 300 ms longer while the file $SLOW_SYNCS exists.
   `scripts/sale --slow-syncs` uses it. */
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    if (access(getenv("SLOW_SYNCS"), F_OK) == 0) usleep(300000);
    return syscall(SYS_fdatasync, descriptor);
}
