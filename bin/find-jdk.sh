# shellcheck shell=sh
# Sourced by bin/anabranch, mvnw and .ci/run. Exports JAVA_HOME for a JDK of the required version.

REQUIRED_JAVA_VERSION=25
# A caller that compiles nothing sets this to "java", so that a runtime suffices.
REQUIRED_JAVA_TOOL=javac

# Succeeds if directory $1 holds a JDK whose feature version is at least REQUIRED_JAVA_VERSION.
is_supported_jdk() {
  [ -x "$1/bin/$REQUIRED_JAVA_TOOL" ] && [ -f "$1/release" ] || return 1
  feature_version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${feature_version:-0}" -ge "$REQUIRED_JAVA_VERSION" ]
}

# Prints the first supported JDK among JAVA_HOME, PATH and the usual installation directories.
find_jdk() (
  set +f
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || java_on_path=
  for candidate in \
    "${JAVA_HOME-}" \
    "${java_on_path%/bin/java}" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME-}"/Library/Java/JavaVirtualMachines/*/Contents/Home \
    "${HOME-}"/.sdkman/candidates/java/* "${HOME-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      printf '%s\n' "$candidate"
      return 0
    fi
  done
  return 1
)

# Exports JAVA_HOME, or exits with installation instructions.
select_jdk() {
  if JAVA_HOME=$(find_jdk); then
    export JAVA_HOME
    return 0
  fi
  cat >&2 <<MESSAGE
Anabranch needs JDK $REQUIRED_JAVA_VERSION or later, and none was found. Install one:
  Debian, Ubuntu   apt install openjdk-$REQUIRED_JAVA_VERSION-jdk-headless
  macOS            brew install --cask temurin@$REQUIRED_JAVA_VERSION
  conda            conda install -c conda-forge openjdk=$REQUIRED_JAVA_VERSION
  any system       https://adoptium.net/temurin/releases/?version=$REQUIRED_JAVA_VERSION
If one is installed in another directory, set JAVA_HOME to that directory.
MESSAGE
  exit 1
}
