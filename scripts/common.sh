# shellcheck shell=bash
# Sourced by the scripts, from the repository's root.

# Installs the Debian packages that the given files list, one a line, if any is missing.
install_missing() {
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian: install the equivalents of the packages in $* yourself." >&2
    return
  fi
  local missing as_root=()
  mapfile -t missing < <(comm -23 <(sort -u "$@") \
    <(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p' | sort -u) | grep .)
  ((${#missing[@]} > 0)) || return 0

  if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
      echo "Packages are missing and there is no sudo. As root, run: apt-get install ${missing[*]}" >&2
      exit 1
    fi
    as_root=(sudo)
  fi
  echo "Installing ${missing[*]}"
  # One unreachable source fails the update, though the packages may all come from another.
  "${as_root[@]}" apt-get update -qq || true
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --no-install-recommends -o DPkg::Lock::Timeout=120 "${missing[@]}"
}

# Installs what package-lock.json names. Only the checks and tests of web/ need it.
install_web_tools() {
  if ! command -v npm >/dev/null; then
    echo "Checking web/ needs Node.js 20 or later, with npm." >&2
    return 1
  fi
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund --ignore-scripts
}

# use_conda_program PROGRAM PACKAGE FOLDER [PLACE_IN_FOLDER] puts a program on PATH. If the machine has none, it is
# installed from conda-forge.
use_conda_program() {
  local place=$3/${4:-bin}
  ! command -v "$1" >/dev/null || return 0
  if [[ ! -x $place/$1 ]]; then
    if ! command -v micromamba >/dev/null; then
      echo "This needs $1 ($2) on PATH, or micromamba to install it with." >&2
      return 1
    fi
    micromamba create --yes --quiet --prefix "$3" --channel conda-forge "$2"
  fi
  PATH=$PATH:$place # Last, since a package may bring a compiler of its own.
}

use_emscripten() {
  use_conda_program emcc emscripten=4.0.9 "$PWD/build-web/emscripten"
}

# How many compilers to run at once: $JOBS, or one a core as far as there is 1 GiB free for each.
job_count() {
  local cores free_gib
  cores=$(nproc)
  free_gib=$(awk '/^MemAvailable:/ { print int($2 / 1048576) }' /proc/meminfo)
  echo "${JOBS:-$((free_gib < 1 ? 1 : free_gib < cores ? free_gib : cores))}"
}

# configure FOLDER [CMAKE_OPTION...]. A folder that exists keeps its generator and its other options.
configure() {
  local folder=$1 generator=()
  shift
  [[ -f $folder/CMakeCache.txt ]] || generator=(-G Ninja)
  cmake -S . -B "$folder" "${generator[@]}" --log-level=WARNING "$@"
}

# build_sanitized FOLDER SANITIZERS TARGET [CMAKE_OPTION...]
build_sanitized() {
  configure "$1" -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ -DCMAKE_BUILD_TYPE=Sanitize \
    -DTIDEWATER_SANITIZE="$2" "${@:4}"
  cmake --build "$1" --parallel "$(job_count)" --target "$3"
}

# run_tests FOLDER [CTEST_OPTION...]
run_tests() {
  ctest --test-dir "$1" --parallel "$(job_count)" --timeout 1500 --output-on-failure --no-tests=error "${@:2}"
}
