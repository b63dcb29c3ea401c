# Sourced by the other scripts: finds the JDK and Maven, or says what to install, and builds.

fail() {
  printf 'signalbox: %s\n' "$1" >&2
  exit 1
}

# Reads the JDK's own label, because asking java would add a JVM's start to every command.
is_jdk_25() {
  [[ -x $1/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

# Exports JAVA_HOME.
find_jdk() {
  local home on_path
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /{opt/homebrew,usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/{.sdkman/candidates/java,.jdks}/*; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return
    fi
  done
  fail "found no JDK 25. Install one (such as the package openjdk-25-jdk, or Temurin 25), and set JAVA_HOME if it is in an unusual place."
}

# Runs Maven, with one module a core.
maven() {
  command -v mvn >/dev/null || fail "found no Maven. Install 3.8 or later (such as the package maven)."
  MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}" \
    mvn --batch-mode --no-transfer-progress --threads 1C "$@"
}

list_sources() {
  find pom.xml ./*/*/pom.xml ./*/*/src/main -type f -print0 | LC_ALL=C sort -z
}

# Builds a private copy of the sources, so as not to disturb a Maven that is running the tests, and
# publishes it with one rename, so that nobody ever starts half a build.
build() (
  cd "$root"
  mkdir -p dist
  exec 9>dist/lock
  if command -v flock >/dev/null; then flock 9; fi
  [[ -d $jars ]] && exit
  echo "signalbox: building..." >&2
  work=$(mktemp -d)
  trap 'rm -rf "$work" "$jars.$$"' EXIT
  list_sources | tar -cf - --null -T - | tar -xf - -C "$work"
  if ! (cd "$work" && MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" maven --quiet -Pdist \
    --projects app/cli,testing/chaos,app/importer,app/s3 --also-make -Dmaven.test.skip -Dspotless.skip -Dlint.skip package) >"$work/log" 2>&1 </dev/null; then
    sed "s|$work/||" "$work/log" >&2
    fail "the build failed."
  fi
  mv "$work/app/cli/target/dist" "$jars.$$"
  mv "$work/testing/chaos/target/dist" "$jars.$$/chaos"
  mv "$work/app/importer/target/dist" "$jars.$$/importer"
  mv "$work/app/s3/target/dist" "$jars.$$/s3"
  [[ -d $jars ]] || mv "$jars.$$" "$jars"
  # The build before this one stays, for the processes that are still running from it.
  ls -dt dist/build-*[0-9]/ | tail -n +3 | xargs rm -rf
)

# Sets $jars to the folder that holds the build of the sources under $root, and builds it if need be.
# Contents name the build, not times, so that a copy of dist/ is good beside any copy of the sources.
find_jars() {
  jars=$root/dist/build-$(cd "$root" && list_sources | xargs -0 cksum | cksum | tr ' ' -)
  [[ -d $jars ]] || build
}

# A virtual machine's disk may send all its interrupts to one core. The scheduler takes that core for
# as good as any, and a busy loop that it leaves there falls behind for seconds. So a process with
# 16 cores or more keeps off the core of a device that makes most of the machine's interrupts.
avoid_interrupted_core() {
  local line cores
  command -v taskset >/dev/null && [[ -r /proc/interrupts ]] || return 0
  line=$(awk 'NR == 1 { cores = NF }
    $1 ~ /^[0-9]+:$/ {
      count = 0
      for (i = 2; i <= cores + 1; i++) count += $i
      all += count
      if (count > most) { most = count; line = $1 + 0 }
    }
    END { if (most > all / 2) print line }' /proc/interrupts)
  [[ $line && -r /proc/irq/$line/effective_affinity_list ]] || return 0
  cores=$(awk -F '[\t,]' -v busy="$(<"/proc/irq/$line/effective_affinity_list")" '/^Cpus_allowed_list/ {
      for (i = 2; i <= NF; i++) {
        ends = split($i, range, "-")
        for (core = range[1] + 0; core <= range[ends] + 0; core++) {
          count++
          if (core "" != busy "") others = others "," core
        }
      }
    }
    END { if (count >= 16) print substr(others, 2) }' /proc/$$/status)
  [[ ! $cores ]] || taskset -cp "$cores" $$ >/dev/null || true
}
