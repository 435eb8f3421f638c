#!/bin/sh
# Stands in for `braidstream`, and gives it an empty data folder of SMALL_DISK_SIZE that only it sees.
# shellcheck disable=SC2016 # The inner shell expands these.
exec unshare --mount --map-root-user sh -ec '
    mkdir -p "$SMALL_DISK_FOLDER"
    mount -t tmpfs -o "size=$SMALL_DISK_SIZE,mode=700" tmpfs "$SMALL_DISK_FOLDER"
    exec "$@"' - "$SMALL_DISK_PROGRAM" "$@"
