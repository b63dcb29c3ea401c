#!/bin/bash
# container.sh ROOT RELEASE HOSTS USER [SOURCE TARGET MODE]... -- COMMAND...
# Stands in for a container of the image. It is process 1 of new namespaces. The root is read-only, and
# has this machine's /usr, the release, the folder with the hosts file, and the volumes.
set -euo pipefail
root=$1 release=$2 hosts=$3 user=$4
shift 4

bind() {
  if [[ -d $1 ]]; then mkdir -p "$root$2"; else touch "$root$2"; fi
  mount --bind -o "$3" "$1" "$root$2"
}

mount -t tmpfs -o mode=755 none "$root"
mkdir "$root"/{etc,dev,proc}
for link in bin sbin lib lib64; do ln -s "usr/$link" "$root/$link"; done
bind /usr /usr ro
bind /etc/alternatives /etc/alternatives ro
bind "$release" /opt/signalbox ro
bind "$hosts" /etc/names ro
ln -s names/hosts "$root/etc/hosts"
echo 'hosts: files' >"$root/etc/nsswitch.conf"
echo 'signalbox:x:2181:2181::/var/lib/signalbox:/bin/sh' >"$root/etc/passwd"
for device in null zero random urandom; do bind /dev/$device /dev/$device rw; done
ln -s /proc/self/fd "$root/dev/fd"
mount -t proc none "$root/proc"
while [[ $1 != -- ]]; do
  bind "$1" "$2" "$3"
  shift 3
done
shift
mount -o remount,ro "$root"
chroot "$root" setpriv --reuid="$user" --regid="$user" --clear-groups --no-new-privs "$@" &
wait $!
