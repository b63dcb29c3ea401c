#!/usr/bin/env bash
# Clones the repository SOURCE, runs the README's commands and the quick start there, and makes the tarball.
# It then deletes the clone, and follows the installation guide with the tarball, on a PATH without Java.
source "${0%-install.sh}-lib.sh"
rm -rf "$WORK" && mkdir -p "$WORK" && cd "$WORK" || exit 1
trap 'stop_all; say "$failures failures"; exit $((failures > 0))' EXIT
unset SIGNALBOX_JAVA_OPTS JAVA_HOME
kazoo() {
  /usr/bin/python3 -c 'import sys, kazoo.client as k
zk = k.KazooClient(sys.argv[1]); zk.start(60); zk.ensure_path("/q")
print(zk.create("/q/", b"\xff", sequence=True), len(zk.get_children("/q")), "children"); zk.stop()' "$1"
}
git clone -q "$SOURCE" 'a clone' && cd 'a clone' && say "cloned $(git rev-parse --short HEAD)"
for i in 1 2; do
  spawn dev bin/signalbox dev
  within 400 grep -q 'Signalbox is serving' "$WORK/dev.log" && say "dev serves"
  must kazoo 127.0.0.1:2181
  stop dev && cat "$WORK/dev.log" && rm "$WORK/dev.log"
done
must bin/signalbox local up --dir "$WORK/local" --stores 3 --servers 3
must bin/signalbox tree set /hello world --create --dir "$WORK/local"
must bin/signalbox local kill store-1 --dir "$WORK/local"
must test "$(bin/signalbox tree get /hello --dir "$WORK/local")" = world
bin/signalbox status --dir "$WORK/local" >"$WORK/status.txt"
must grep 'CANNOT survive one more failure' "$WORK/status.txt"
must bin/signalbox local start store-1 --dir "$WORK/local"
must bin/signalbox local down --dir "$WORK/local"
must test -z "$(git status --porcelain)"
must bin/release "$WORK/release"
cd "$WORK" && rm -rf 'a clone' local

(cd release && sha256sum -c ./*.sha256) || bad "the checksum"
mkdir opt bin etc && tar -C opt -xf release/signalbox-0.6.0.tar.gz && ln -sfn signalbox-0.6.0 opt/signalbox
ln -s "$WORK/opt/signalbox/bin/signalbox" bin/signalbox
for tool in /usr/bin/*; do [[ $(readlink -f "$tool") =~ jvm|jdk|maven ]] || ln -s "$tool" bin; done
export PATH=$WORK/bin
! command -v java || bad "Java is on the PATH"
must signalbox --version
must signalbox certificates --dir certificates >/dev/null
sed -e "s|/etc/signalbox|$WORK/certificates|" -e 's/box-a/127.0.1.1/; s/box-b/127.0.1.2/; s/box-c/127.0.1.3/' \
  -e '$a store.memory=1g' opt/signalbox/conf/signalbox.properties >1.properties
must signalbox config --config 1.properties >/dev/null
SIGNALBOX_NODES_HERE=6 up "$WORK/opt/signalbox" 1 3
for i in 1 2 3; do within 120 is_ready server 127.0.1.$i; done
within 30 signalbox status --config 1.properties
signalbox status --config 1.properties >status.txt
must grep 'The store is serving, and can survive the failure of any one node' status.txt
must grep '3 of 3 servers are serving' status.txt
must kazoo 127.0.1.1:2181,127.0.1.2:2181,127.0.1.3:2181
mkdir backups && must signalbox backup --config 1.properties --keep 2 backups/ && must signalbox backup verify backups/
for tool in import export bench simulate chaos; do must signalbox $tool --help >/dev/null; done

python3 - opt/signalbox-0.6.0 <<'PYTHON' || bad "dead links"
import pathlib, re, sys, urllib.parse
home, links, dead = pathlib.Path(sys.argv[1]), 0, []
def prose(page):
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())
def anchors(page):
    names = [re.sub(r"[^\w\- ]", "", re.sub(r"\]\(.*?\)", "", it).lower()).replace(" ", "-") for it in re.findall(r"(?m)^#+ (.*)", prose(page))]
    return {name + (f"-{names[:i].count(name)}" if name in names[:i] else "") for i, name in enumerate(names)}
pages = [it for it in home.rglob("*.md") if "jre" not in it.parts]
for page in pages:
    for link in re.findall(r"(?m)(?:\]\(|^\[[^]]*\]: )([^)\s]+)", re.sub(r"`[^`\n]*`", "x", prose(page))):
        if "://" not in link:
            links += 1
            file, _, anchor = urllib.parse.unquote(link).partition("#")
            target = page.parent / file if file else page
            if not target.exists() or anchor and target.suffix == ".md" and anchor not in anchors(target):
                dead.append(f"{page.relative_to(home)}: {link}")
print(f"{len(pages)} pages, {links} links, {len(dead)} dead", *dead, sep="\n")
sys.exit(bool(dead))
PYTHON
