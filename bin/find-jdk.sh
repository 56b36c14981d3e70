# Sourced by the other scripts: exports JAVA_HOME as a JDK 25 or later, or exits with instructions.

find_jdk() {
  local candidate version java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    [[ -x $candidate/bin/java && -r $candidate/release ]] || continue
    version=$(<"$candidate/release")
    if [[ $version =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Cinnabar needs JDK 25 or later. Install it from https://adoptium.net and set JAVA_HOME." >&2
  exit 1
}

find_jdk
