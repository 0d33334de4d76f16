#!/usr/bin/env bash
# Unpacks the Debian packages $2..., and the libraries that this machine lacks, into $1/root.
# Links all libraries into $1/root/usr/lib. Needs no root privileges.
set -euo pipefail
directory=$1
mkdir -p "$directory"/apt/{lists,archives}/partial
options=(-qq -o "Dir::State::Lists=$directory/apt/lists" -o "Dir::Cache=$directory/apt" -o Debug::NoLocking=1
  -o "Dir::Cache::Archives=$directory/apt/archives" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update
apt-get "${options[@]}" install --yes --download-only --reinstall --no-install-recommends "${@:2}"
for package in "$directory"/apt/archives/*.deb; do
  dpkg-deb --extract "$package" "$directory/root"
done
rm -r "$directory/apt"
mkdir -p "$directory/root/usr/lib"
find "$directory/root" -path '*-linux-gnu/*.so*' -exec ln -sf {} "$directory/root/usr/lib" ';'
