/* Preloaded into a node, this makes the inode that BAD_INODE names act as a damaged one. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Rust's library passes no path when it probes for `statx`. */
static int is_bad(const char *volatile path) {
    struct stat file;
    return path && !stat(path, &file) && file.st_ino == strtoull(getenv("BAD_INODE"), 0, 10)
        && (errno = EUCLEAN);
}

int open64(const char *path, int flags, ...) {
    return is_bad(path) ? -1 : openat(AT_FDCWD, path, flags, 0600);
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *out) {
    return is_bad(path) ? -1 : syscall(SYS_statx, folder, path, flags, mask, out);
}

int unlink(const char *path) { return is_bad(path) ? -1 : unlinkat(AT_FDCWD, path, 0); }

int rename(const char *from, const char *to) {
    if (getenv("KEEPS_NAME") && (is_bad(from) || is_bad(to))) return -1;
    return syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
