# Sourced by bin/cinnabar. A replica starts from an AOT cache of classes and method profiles, which is valid
# only for one JDK and one set of jars, so each installation records its own. CINNABAR_AOT_CACHE=off disables it.

# Prints a checksum of the paths and contents of the jars and of the JDK's description. The JVM would run the classes of
# a cache even if the jars have changed, and modification times do not show that, because tar restores old ones.
compute_aot_key() {
  local key
  key=$(cksum "$library_directory"/*.jar "$JAVA_HOME/release" | cksum)
  echo "${key%% *}"
}

# Sets aot_cache to a file beside the jars, or in the user's cache directory if the installation is read-only.
locate_aot_cache() {
  aot_key=$(compute_aot_key)
  local name=replica${JAVA_HOME//\//-}.$aot_key.aot
  aot_cache=$library_directory/$name
  if [[ ! -w $library_directory ]] && ! is_aot_cache_current; then
    aot_cache=${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/cinnabar/${library_directory//\//-}/$name
  fi
}

# A JVM may refuse a cache whose jars were rewritten with the same content, so that case is recorded again too.
is_aot_cache_current() {
  local jar
  [[ -f $aot_cache ]] || return
  for jar in "$library_directory"/*.jar; do
    [[ ! $jar -nt $aot_cache ]] || return
  done
}

# Replaces this JDK's earlier caches. A failure leaves an empty cache, so that it delays only one start.
record_aot_cache() {
  local output=$aot_cache.$$ prefix=${aot_cache%.*.aot}
  echo "Recording an AOT cache for fast restarts, once for this installation..." >&2
  if ! CINNABAR_AOT_CACHE=off "$JAVA_HOME/bin/java" "@$home/bin/jvm.options" "@$home/bin/replica.options" \
    -Dcinnabar.imageSlotBytes=2097152 -XX:AOTCacheOutput="$output" \
    "${program[@]}" record-aot-cache </dev/null >"$prefix.aot.log" 2>&1; then
    echo "warning: replicas will start more slowly, because recording failed; see $prefix.aot.log" >&2
    : >"$output"
  fi
  # An upgrade since the key was computed would store other classes under it.
  if [[ $(compute_aot_key) == "$aot_key" ]]; then
    rm -f "$prefix".aot "$prefix".*.aot
    mv -f "$output" "$aot_cache"
  fi
  rm -f "$output" "$output.config"
}

# Of several concurrent launches, one records and the others wait for it.
record_aot_cache_once() {
  {
    ! command -v flock >/dev/null || flock 9
    is_aot_cache_current || record_aot_cache
  } 9>"${aot_cache%.*.aot}.aot.lock"
}

# Records for the next start, once this one has had time to rejoin, and yields processor and memory to the replica.
record_aot_cache_later() (
  {
    renice -n 19 -p "$BASHPID" || true
    echo 1000 >/proc/self/oom_score_adj || true
    for _ in {1..60}; do
      sleep 1
      kill -0 $$ || exit 0
    done
    record_aot_cache_once
  } </dev/null >/dev/null 2>&1 &
)

# Sets aot_cache to a current cache, or to nothing. If there is none, the function named by $1 records it.
ensure_aot_cache() {
  aot_cache=
  [[ ${CINNABAR_AOT_CACHE:-} != off ]] || return 0
  locate_aot_cache
  is_aot_cache_current && return
  if mkdir -p "${aot_cache%/*}" 2>/dev/null && [[ -w ${aot_cache%/*} ]]; then
    "$1"
  fi
  is_aot_cache_current || aot_cache=
}
