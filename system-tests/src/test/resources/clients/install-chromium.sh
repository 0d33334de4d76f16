#!/usr/bin/env bash
# Unpacks Debian's Chromium, and the libraries that this machine lacks, into the directory $1.
# Needs no root privileges. Creates the launcher $1/chromium.
set -euo pipefail
directory=$1
bash "$(dirname "$0")/../../../../../sandbox/src/main/resources/unpack-debian.sh" "$directory" chromium chromium-common fonts-dejavu-core

echo "<fontconfig><dir>$directory/root/usr/share/fonts</dir></fontconfig>" >"$directory/fonts.conf"
libraries=$(find "$directory/root" -name 'lib*.so*' -printf '%h\n' | sort -u | paste -s -d :)
cat >"$directory/chromium" <<LAUNCHER
#!/bin/sh
FONTCONFIG_FILE='$directory/fonts.conf' LD_LIBRARY_PATH='$libraries' exec '$directory/root/usr/lib/chromium/chromium' "\$@"
LAUNCHER
chmod +x "$directory/chromium"
