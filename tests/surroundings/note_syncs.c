/* Preloaded into a program, this appends a line to $SYNC_NOTES for each of its syncs. The line
   lists what a power cut could no longer undo: a file's bytes, or the names in a folder. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int descriptor) {
    struct stat synced, child;
    char path[64], *text;
    size_t length;
    FILE *line = open_memstream(&text, &length);
    fstat(descriptor, &synced);
    sprintf(path, "/proc/self/fd/%d", descriptor);
    DIR *folder = opendir(path);
    if (folder) {
        for (struct dirent *entry; (entry = readdir(folder));)
            if (fstatat(descriptor, entry->d_name, &child, AT_SYMLINK_NOFOLLOW) == 0)
                fprintf(line, "%lu/%s=%lu ", synced.st_ino, entry->d_name, child.st_ino);
        closedir(folder);
    } else {
        fprintf(line, "%lu:%ld", synced.st_ino, synced.st_size);
    }
    fputc('\n', line);
    fclose(line);
    int notes = open(getenv("SYNC_NOTES"), O_WRONLY | O_APPEND);
    int result = write(notes, text, length) < 0 ? -1 : 0;
    close(notes);
    free(text);
    return result;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
